# A learner deleted the last copy of a cell

**Found by** a model developer, by reading, from a lead that `zimra recover` can start from a restarted learner's stale replica although a newer one survived.

**Symptom.** All three voters are lost, which is beyond the fault model. A learner survives, but has no replica 10 s later. The recovery then finds none, or an older one that has just restarted.
A voter that had missed its retirement, or was restored from a backup, deleted its replica too, on the word of a tombstone.

**Cause.** Both took something for proof of another copy that is none: silence, and a record that the group once moved on.

**Fix.** One rule for both (`replica/orphans.rs`): a replica that the group does not count on stays until another satellite answers that has a newer replica. Every 10 s it asks its last known voters
and follows their tombstones. From the second time it also asks the arbiters and the scheduled owners. Only a replica without state, or of a creation that never had two voters, still expires.

**First attempt, not kept.** The learner stayed until any answer showed a newer commit or a recovery. Two learners took each other's answers for that proof, and both removed themselves.
The answer must now come from a replica that knows a holder.

**Cost.** A cut-off learner keeps deleted text for as long as its cutoff lasts, as a cut-off voter always has. Two tests of earlier election bugs need the tombstone of a learner that
expired. Disks of 0.5.0 can have those, so the tests now create them with `expire_orphan`.

**Tests.** `learner_keeps_the_last_copy_until_a_recovery` and `retired_voter_keeps_the_last_copy_until_a_newer_one_answers` fail without the fix.
`learner_is_removed_by_a_holder_that_none_of_its_voters_knows` checks that the replica still goes.
