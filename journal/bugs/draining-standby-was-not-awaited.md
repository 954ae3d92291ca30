# A draining standby was not awaited

Found by a model tester of the wait for the standby, before its release.

**Symptom.** While the standby's host was drained, a forced recovery revived a token whose sign-out had been acknowledged, in 3 of 4 runs.

**Cause.** A standby that declines replicas counts as failed so that it is replaced, and no reply waited for a failed one. It still syncs its copy.

**Fix.** A reply waits for any standby that takes entries and has no overdue receipt.

**Test.** `standby_that_declines_replicas_is_awaited`.
