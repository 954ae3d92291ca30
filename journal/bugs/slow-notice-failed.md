# A notice failed while its commit was slow

**Found by** a model reviewer, in the counters of [runs on many machines](../where-the-time-goes.md).

**Symptom.** Notices were deferred and sent again, although their first attempts committed.

**Cause.** The call's timeout grew with the sender's queue delay, but its time was spent at the receiver.

**Fix.** The receiver sends a receipt after each half of the timeout, which restarts it, for up to four timeouts. A sender of 0.6.0 ignores that receipt, and a receiver of 0.6.0 sends none.

**Test.** In `notice_whose_commit_is_slow_does_not_fail`, 18 of 23 notices failed without this fix and [the next](slow-command-was-proposed-twice.md). None of 18 fails with them.

**Cost.** A receiver that fails after its first receipt is noticed up to half a timeout later for each receipt.
