# A running terminal missed a restore

**Found by** a model tester of the core, on real processes (core5-5).

**Symptom.** After the documented restore, a terminal that had kept running answered an old message cursor with 400 instead of 410.

**Cause.** It read `restore_generation` only at its start.

**Fix.** For a cursor that does not name its conversation, it reads `cluster.toml` again, which the procedure copies to every terminal.

**Cost.** One file read for each such cursor.

**Test.** `terminal_that_runs_through_a_restore_reports_an_expired_message_cursor`, which failed without the fix.
