# `status` was sometimes unhealthy during a planned handoff

core10-5. Found by a model tester of [the previous fix](healthy-before-a-voter-rejoined.md), which had introduced it.

**Symptom.** With 600 idle cells and no fault, 4 of 568 statuses listed a cell with four voters as under-replicated.

**Cause.** A voter counted only once its own log named it. A distant learner can receive its promotion later than both rechecks.

**Fix.** While the holder changes its voters, a replica also counts if it follows that holder and has an entry of its lease. A restarted replica follows nobody until the holder has reached it.

**Test.** `current_learner_is_a_copy_while_its_promotion_is_in_flight` fails without the fix. The tester's script had 0 unhealthy statuses of 591.
