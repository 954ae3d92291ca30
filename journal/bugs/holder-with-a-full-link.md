# A holder whose link was full kept its cell

The rest of K31 ([throttled-successor.md](throttled-successor.md)). Found in `handoff_sweep.toml`.

**Symptom.** A holder whose link was throttled after the handoff kept its cell, and failed writes, for its whole tenure.

**Cause.** Only a next owner's link was checked.

**Fix.** A holder whose heartbeats to all followers queue for over 100 ms, although its worker is not late, asks a follower for a check, at most every 3 s (`zimra-core/src/link_probes.rs`).
The follower has the holder and the third voter send a burst at the same time. If twice the holder's is late and the other, of double the size, is not, the holder is told that its link is slow.
It then gives its cells away, and the next holder keeps checking it as the scheduled owner.

**A failed attempt.** The successor's check, whose bursts follow each other, moved 12 cells in seed 2 of `host-overload`, and 29 writes missed the 2 s limit. The queue of an overloaded host comes and goes,
so one burst can be in time between two late ones. A second version tested only the current lag of the worker, and had extra handoffs in seed 3, whose host lacks CPU time.

**Test.** `holder_whose_link_is_full_passes_its_cell_on` fails without the fix. On real processes, with 80 posts a second and a throttle to 125,000 bytes a second, the rate was back within 4 s, after 4 failed posts.
Without the fix it stayed at a third, and 90 posts failed in 18 s (one run each).

**Cost.** Writes still fail until the check ends: 45 to 101 in the test. A congested worker causes up to four bursts every 3 s. There is no check while a satellite sends over 5 MB a second, because no burst could show a faster link.
In six simulations with links of 2.5 to 12 MB a second the cell still moved, after 686 to 5,324 failed writes.
