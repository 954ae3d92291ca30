# Recounts in many unreachable cells failed a list with `allow_unresolved`

clients8-3. Found by a model tester of the HTTP API.

**Symptom.** After an upgrade from 0.4.0, a page with about 60 or more unread rows in different unreachable cells gave 503 after 4 s. The rows should be `unresolved`.

**Cause.** `recount_rows` calls 16 cells at a time. Each round waited 1.5 s, so the remaining rows missed the deadline. A handoff lost the marks, so the failure recurred.

**Fix.** With more rows than that, all of their cells are probed at once, and the deadline does not apply to a row whose cell is unreachable.
In the tester's script, every list with up to 156 such rows succeeded within 2.5 s.

**Cost.** One empty call to each of those cells.

**Test.** `list_that_allows_unresolved_rows_is_answered_despite_many_recounts_in_unreachable_cells` fails without the fix.
