# Recounts in many unreachable cells fail a list with `allow_unresolved`

**Open.** Found by a model tester of the HTTP API (clients8-3). No fix was tried.

**Symptom.** After an upgrade from 0.4.0, a page with about 60 or more unread rows in different unreachable cells gives 503 after 4 s. The rows should be `unresolved` (RD7). About half of the tester's lists failed, also after earlier ones had succeeded. With 11 or 25 such rows, none failed.

**Cause, by reading.** `recount_rows` calls 16 cells at a time. Each round waits 1.5 s, so the remaining rows miss the deadline of 1 s. A handoff loses the marks of the unreachable cells, so the failure recurs.

**Suggested fix.** With `allow_unresolved`, return the rows that remain at the deadline as `unresolved`.

**Test.** `list_that_allows_unresolved_rows_is_answered_despite_many_recounts_in_unreachable_cells` is expected to fail. It covers the first list, not the recurrence.
