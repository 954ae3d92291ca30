# An unreachable cell held a whole admission window

stress-2 and K21. Found by a model auditor by reading, and shown by a model tester under stress.

**Symptom.** 30 sign-ins a second to a cell without a quorum made most sign-ins of a healthy cell fail.

**Cause.** A request kept the permit of its class while its call waited for the deadline. The redesign of overload control had removed the permits per cell, and their test.

**Fix.** A target is marked from a call's timeout until its next answer. A request that calls a marked target exchanges its permit for one of that target's 4,096.
Before that timeout, only the first 64 calls after the last answer keep their permits. A slow cell answers, so it still limits the rate.
I rejected holding the password permit only around the hash: a flood would then be refused after it had started, with an unknown outcome.

**Cost.** Sixteen busy cells that fail together can still fill the window of reads until their first timeouts, and the cache fills of feed loads keep their permits. Requests that waited for a cell
finish outside their class's window when it returns.

**Tests.** `unreachable_cell_exhausts_only_its_own_permits_and_reads_first` and `sign_ins_that_wait_for_an_unreachable_target_leave_the_password_window_open` fail without the fix.
`unreachable_cell_delays_no_other_before_its_first_timeout` failed until the count of unanswered calls was added.
The first and `unanswered_sign_ins_at_their_limit_are_refused_as_unavailable` are the two deleted tests, now on one core with a simulated clock.
