# After a second recovery, a healthy cluster had one copy of some history

**Found by** a model tester of the core, on real processes (core7-7).

**Symptom.** A cell was recovered from an older replica, and later from a newer one. The status was healthy, but replacing one disk made a conversation unreadable.

**Cause.** A holder took a higher version as proof that it had every lower one. The first recovery's batch has a higher version than the batches that this recovery lost, and the second recovery continued those.

**Fix.** If its version follows a later recovery than the required one, a holder checks where that recovery's first batch starts, and refuses if that is earlier. When another holder supplies
a batch of the other branch, it empties its own branch, returns to the fork and copies from there. If no holder has the cell's branch, `zimra recover`
[replaces the lost records](partition-without-its-last-batch.md), and keeps those that both branches share.

**Rejected.** Treating the mismatch as damage: holders that all follow the abandoned branch would reset and copy it from one another for ever.

**Cost.** One more scan for each call between a recovery and the trimming of its first batch.

**Tests.** `holders_of_the_branch_that_a_second_recovery_abandons_copy_the_other_branch` and `second_recovery_returns_to_a_branch_that_every_holder_has_discarded` failed without the fix.
