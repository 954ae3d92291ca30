# A deleted account stayed in follower counts

clients5-2. Found by a model tester of the outbox, on real processes.

**Symptom.** An account with 1,000 follows and 5,000 messages in a large group was still counted 23 s after its deletion.

**Cause.** Each step of 32 follows waited for a paced call to every conversation.

**Fix.** The local steps go on while those calls wait. The script now sees no stale count.

**Cost.** None. The follows still end at 32 for each commit.

**Test.** `follows_end_without_waiting_for_the_erasure_of_messages` fails without the fix.
