# `since` and events omitted changes

history-7, found by a model tester of request histories; user-1 and user-2, by one of plain use; L6, by reading.

| Symptom | Cause | Fix | Tests that fail without it |
|---|---|---|---|
| An `unresolved` row was never delivered again, or was on no page. | The cursor passed the real row, and closing the intent changed no row. | Only a send's own holder closes its intent without changing the row. A list shows as unresolved only intents that are open at its position. | `since_delivers_a_row_again_once_it_is_resolved`, `row_that_is_unresolved_between_two_pages_is_delivered` |
| `since` kept the name of a renamed or deleted peer. | New names changed no row. | Their notice lists the account's peers in that cell, the own cell included, and changes their rows. | `since_delivers_the_new_name_of_a_peer`, `since_delivers_a_deleted_peer_of_the_same_cell`, `since_delivers_a_name_that_changed_before_the_peer_learnt_of_the_conversation` |
| A send raised the read position with no `read` event. | The inbox logged only the message. | It logs both. | `send_that_raises_the_read_position_emits_a_read_event` |

`apps_that_follow_since_and_events_under_faults_end_with_a_fresh_load` checks all of them with random writes and faults.

**Cost.** Each send has one more event and log entry for its sender. A rename updates one row for each peer, and has a notice for each cell instead of one for each satellite.
