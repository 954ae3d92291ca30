# A cell that was lost with its directory entry reused its ids

**Found by** a model reviewer, as a remainder of [an earlier bug](cell-created-again-after-directory-recovery.md).

**Symptom.** After two of three hosts were lost and the directory was recovered, the first account of a new cell got the id of a lost one.

**Cause.** Nothing recorded that the cell had existed.

**Fix.** A shard counts its forced recoveries, and every cell that it admits starts as if it had been recovered as often.
The first version always skipped one range, and a model tester got the same id twice after a second recovery (state10-2). `new_cell_skips_one_range_for_each_recovery_of_its_shard` covers that.

**Rejected.** Announcing that like a recovery: almost all such cells are new, and each would make every other cell visit its whole state.

**Cost.** One byte in each directory reply. Such a cell probes the holders of 32 archive partitions once. Its account indexes start at a million, so a bulk import that starts at 0 does not fit it.

**Limits** (by reasoning). Other cells keep the lost cell's follower counts, and list its groups until they are opened. The lost cell's own recoveries
were [counted only later](recovered-cell-lost-entirely.md).

**Open.** `follows_end_when_their_cell_is_lost_with_its_entry` is expected to fail. With the announcement enabled, the count fell to 0. That change was dropped for costs that were reasoned, not measured:
each later new cell of the shard would make every cell visit its state and keep an entry for it. It also repairs nothing until somebody signs up in the lost cell.

**Test.** `cell_that_is_lost_with_its_directory_entry_is_not_created_again`, on real processes, failed without the fix.
