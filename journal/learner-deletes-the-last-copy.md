# A learner deletes the last copy of a cell

**Open.** Found by a model developer, by reading, from a lead that `zimra recover` can start from a restarted learner's stale replica although a newer one survived.

**Symptom.** All three voters are lost, which is beyond the fault model. A learner survives, but has no replica 10 s later. The recovery then finds none, or an older one that has just restarted.

**Cause.** A learner without a holder removes itself after `orphan_timeout`. The command itself selects the newest log that any satellite reports.

**Failed attempt.** The learner first asked its voters and the arbiters, and stayed until an answer showed a newer commit or a recovery. It was not kept:

- Two learners took each other's answers for that proof, and both removed themselves. Counting only voters would repair that.
- Two tests of earlier election bugs need a learner that removes itself with no answer. `tombstone_of_a_voter_that_never_saw_its_promotion_supports_a_recovery` failed, and
  `orphaned_new_voters_accept_the_checkpoint_of_a_winner_with_an_older_commit_index` waits for exactly this removal.
- A cut-off learner would keep deleted text for as long as its cutoff lasts.

**Test.** `learner_keeps_the_last_copy_until_a_recovery` is expected to fail.
