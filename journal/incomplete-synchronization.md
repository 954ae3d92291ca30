# `since` and events omit changes

**Open.** Found by model testers of request histories and of plain use, on real processes; L6 by reading. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| history-7, L6 | An `unresolved` row is never delivered again, or is on no page. | The cursor passes the real row, and closing the intent changes no row. | `since_delivers_a_row_again_once_it_is_resolved`, `row_that_is_unresolved_between_two_pages_is_delivered` |
| user-1 | `since` keeps the name of a renamed or deleted peer. | `merge_names` changes no row. | `since_delivers_the_new_name_of_a_peer` |
| user-2 | A send raises the read position with no `read` event. | The inbox logs only the message. | `send_that_raises_the_read_position_emits_a_read_event` |
