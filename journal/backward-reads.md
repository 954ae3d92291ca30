# A stopped clock serves stale reads, and an upgrade leaves rows unavailable

**Open.** K16 was shown by CI, and K13 found by reading. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K16 | After an upgrade from 0.3.0, rows are `unavailable` with no fault. CI showed it. | The first read of an old archive store waits for its conversion. | `old_store_is_converted_before_it_takes_reads` |
| K13 | A holder whose monotonic clock stopped serves stale reads. | A read lease depends on that clock alone. | `holder_whose_clock_stopped_during_a_pause_serves_no_stale_read` |

K13 also says that a send's intent has no margin at the permitted clock rates. The constant assertion in `messaging/intents.rs` holds with equality, and the
rates differ by less than a quarter, so that part is no bug.
