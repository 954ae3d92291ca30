# A stopped clock serves stale reads

**Open.** Found by reading. The test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K13 | A holder whose monotonic clock stopped serves stale reads. | A read lease depends on that clock alone. | `holder_whose_clock_stopped_during_a_pause_serves_no_stale_read` |

K13 also says that a send's intent has no margin at the permitted clock rates. The constant assertion in `messaging/intents.rs` holds with equality, and the
rates differ by less than a quarter, so that part is no bug.
