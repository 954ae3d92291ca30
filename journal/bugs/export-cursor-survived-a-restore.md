# An export continued across a restore (ops-7)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** Export cursors from before a restore got 200, which joined two histories, or 400 instead of 410.

**Cause.** The cursors of a list's start and of posts had no encrypted part, and an id of an earlier generation counted as invalid.

**Fix.** A restored cluster encrypts those cursors, and refuses their plain forms. They travel in an existing variant, which terminals of 0.6.0 can decode.

**Cost.** It takes effect with `upgrade finalize`, at which the running exports of a restored cluster start again.

**Test.** `every_export_cursor_expires_in_a_restore` failed without the fix.
