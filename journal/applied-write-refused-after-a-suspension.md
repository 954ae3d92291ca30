# The repeat of an applied deletion stays refused after a suspension

**Open.** Noticed by a model developer while fixing history-5; 0.4.0 had the opposite fault.

**Symptom.** A deletion, revocation, read position or direct conversation is applied, repeated during a suspension, and repeated again after it. That gets 403, and a new key succeeds.

**Cause.** Their successes are not stored, because they are safe to repeat. So the cell sees the same state as if the suspension had refused the first copy and another key had applied the write since.

**Why it stays.** Either answer is wrong for one of these two histories. Telling them apart takes a stored record of every read position, the most frequent write after sends.

**Test.** `applied_deletion_that_was_repeated_during_a_suspension_succeeds_after_it` is expected to fail.
