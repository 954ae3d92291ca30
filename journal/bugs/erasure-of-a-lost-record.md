# The repeated erasure of a lost record stalled its partition

**Found by** a model tester of the core, on real processes (core7-1). The fix of [archive-holders-disagreed-after-a-recovery.md](archive-holders-disagreed-after-a-recovery.md) caused it.

**Symptom.** After a lost host returned, partitions never archived again, and two holders copied them in a loop.

**Cause.** The returning holder reported the erasure of a message that the recovery had lost too. The cell sealed it into a batch, and holders without that record took it for damage.

**Fix.** The cell repeats an erasure only if its stream has the record.

**Cost.** None.

**Test.** `erasure_of_a_record_that_a_recovery_lost_is_not_repeated` failed without the fix.
