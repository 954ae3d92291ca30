# Each status request visited every file

Found by a model tester who compared Zimra with outside specifications.

**Symptom.** With 600,000 files, a healthy satellite missed the limit of 1 s, and counted as unreachable.

**Cause.** The admin thread measured the directory's size for each request.

**Fix.** `disk_usage.rs` measures on a thread of its own, for at most 1% of the time. A request takes the latest result, and waits at most 50 ms for one that it has started.
A running total would need the same first walk, and would miss a backup's links.

**Cost.** With many files the sizes are minutes old, and absent for the first seconds.

**Test.** `requests_neither_wait_for_a_long_measurement_nor_repeat_it`.
