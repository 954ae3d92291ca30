# Some far requests still time out at a handoff

**Open.** Found by a model developer, with the simulator. It is a regression since 0.4.0, which passed 100,000 seeds.

**Symptom.** In the full constellation, a request gets its retry signal after 1.8 s, although no fault explains it. P5 holds. Eleven of about 82,000 seeds showed it at 3f8e672.

**Cause.** Such a request already has three or four round trips across the globe: to its own archive for a text key, to the other cell, and to that cell's archive.
[Stored results](../stored-results.md) and [confirmed leases](backward-reads.md) have added to them. A handoff of either cell then repeats the steps that ran on its old holder.

**Attempts.** [Removing round trips and restarts](far-rename-times-out.md) fixed the cases that real processes showed. Afterwards 1 of about 17,000 seeds failed, and 10 had a request over 1.4 s.
I then moved a handoff through a far reply, a send and both kinds of creation, in steps of 15 ms, with fresh UUIDv7 keys. None repeated a far call, so those paths have no restart left to remove.
The four slow requests that I traced were two deletions, and a reply and a send with text keys, all at a handoff. To carry an archive's reply across the restart was not built.

Three further causes are fixed: [a removed replica](retirement-repeated-a-request.md), [searches in series](archive-searches-ran-in-series.md) and [overlapping follows](read-waited-for-later-follows.md).
At 3b468a10, all 9,004 of the first 100,000 seeds that have the full constellation and at most one fault at a time pass. In 19, a request takes 1.3-1.6 s. [Of all 100,000](../release-checks.md), seed 64949 fails: a follow gets `outcome_unknown`. It was not traced.

**What remains.** A handoff still repeats the far steps of a follow or a deletion, and the search of the archive. In an earlier build, two such requests succeeded only after 1.8 s.

**Test.** `cargo test --release -p zimra-sim in_100_000_seeds -- --ignored` is expected to fail, though any change of the protocol changes each seed's run. [With a partition](partition-between-two-hosts.md), some seeds fail.

**Likes, edits and reactions** then failed in three of the first 9,000 seeds (6665, 7779, 8077). They read their target, the earlier like or the blocks, and the result of their key one after the other, in up to five
round trips, and a handoff restarted them. The search for the key and the check of the blocks now overlap with the other reads. `search_for_an_archived_result_shares_the_round_trips_of_a_like` and
`search_for_an_archived_key_shares_the_round_trip_of_an_archived_target` test that. In seed 6123, a handoff restarted the creation of an account, whose call had 1.7 s of its request's 8 s. It now has 3.4 s.
