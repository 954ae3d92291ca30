# A read revealed `unread_count` before its recount had finished

Left open by [moved-exclusions.md](moved-exclusions.md). A model tester of clients also found the last case (clients7-5).

**Symptom.** After an upgrade, the first list counted 5,000 unread messages instead of 4,999. The count was also wrong while the conversation's cell was
unreachable, and in the `GET /conversations/{id}` that restored an evicted row.

**Cause.** A read answered with the stored count once its recount had taken 1 s or was skipped. That route also recounted before it had added the row.

**Fix.** Each read tests for a pending recount where it takes the count. After 1 s it gets `unavailable`, and every step stays committed. A row whose cell
is unreachable is `unresolved`, and `DeferRecounts` makes `since` deliver it again even if the recount changes nothing.

**Cost.** Availability, once for each row with unread records from before the upgrade. A row of 5,000 needs a retry. If its cell is unreachable at
that first read, a list without `allow_unresolved` gets 503, although most such counts are right: the reader's cell cannot tell which.

**Tests.** `read_after_an_upgrade_has_the_exact_count_of_a_row_of_any_length`, `row_that_an_unreachable_cell_must_recount_has_no_numbers_until_it_returns` and
`read_that_restores_an_evicted_row_recounts_it` fail without the fix.
