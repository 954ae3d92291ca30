# A recovery from a learner discarded its last acknowledged writes (last11-2)

**Found by** model testers of the recovery fixes, on real processes. It was a regression of [omitting uncommitted entries](uncommitted-writes-reused-ids.md).

**Symptom.** All replicas are lost except a voter whose promotion is in flight. In 3 of 36 runs aimed at that window of 15 ms, `zimra recover` dropped 4 or 5 acknowledged messages that it had synced.

**Cause.** By the membership that it knows to be committed, it is a learner, so the two other followers may have replaced those entries. It has the same log and has received the same
messages whether they did or acknowledged them. So it can neither omit the entries nor give them their ids.

**Fix.** The recovery first skips the lost numbers, and then commits those commands again. I had believed that later entries would then name the wrong records. They cannot: a command that
names another's result was proposed after that one's commit, and arrives with its commit index. Commands that carry account indexes or archive versions are omitted, and acknowledge nothing to a user.
The longest log wins the recovery again, and keeps in place whatever another survivor has committed or has not marked.

**Result.** In 48 runs of the tester's script, changed to compare texts, 4 hit the window, and kept all of their 16 messages under new numbers. The scripts of core9-2, core9-5, core9-7 and state10-1 pass.

**Cost.** Such a post gets a new id and such a message a new number, so a device that has the old one can show it twice. A group gets a new id too. The token of such a sign-in is invalid.

**Test.** `recovery_keeps_the_last_write_of_a_learner_that_survives_alone` failed without the fix.

## A deleted text came back (state13-1)

A model tester of this fix found that regression on real processes. The first version also kept a cut-off holder's own entries. Its successor had acknowledged their retries, and the author had deleted them.
A holder knows that it acknowledged none of its entries, so it omits them again (`recovery_from_a_cut_off_holder_omits_its_last_post_and_reuses_no_id`).

**A learner that was cut off before the deletion** had the same fault, and omitting its entries would lose acknowledged writes. The archive's erasure names the old number, but the tombstone keeps the sender and key.
So before its first batch after a recovery, which empties the lost ones, a partition sends the holders the keys of its records that follow a gap, and deletes those that one has on a tombstone.

Asking by key also finds a record that was deleted before it was archived, for which no batch lists an erasure. The query waits for no holder that is down: a stored batch is on two of the three.
A deletion that no reachable holder has is lost like any other write. The two tests that match `for_a_renumbered` fail without the query.
