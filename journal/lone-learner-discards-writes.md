# A recovery from a learner discards its last acknowledged writes (last11-2)

**Open.** Found by model testers of the recovery fixes, on real processes. It is a regression of [omitting uncommitted entries](uncommitted-writes-reused-ids.md).

**Symptom.** All replicas are lost except a voter whose promotion is in flight. In 3 of 36 runs aimed at that window of 15 ms, `zimra recover` dropped 4 or 5 acknowledged messages that it had synced.

**Cause.** By the membership that it knows to be committed, it is a learner, so the two other followers may have replaced those entries. It has the same log and has received the same
messages whether they did or acknowledged them. Keeping the entries gave another person a lost account's id, which is worse, so the earlier fix stays.

**Test.** `recovery_keeps_the_last_write_of_a_learner_that_survives_alone` is expected to fail.
