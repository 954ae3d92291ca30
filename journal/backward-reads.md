# Titles, names and hidden accounts go backward

**Open.** Found by model testers of request histories on real processes; L5 and K13 by reading, and confirmed by these tests. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| history-1 | A list shows a new title, and then the old one. | A fetched page has the current title beside an older record, and the reader's cell commits only that record. | `title_does_not_go_backward_when_a_rename_follows_a_message` |
| L5 | A former member reads a title that was set after they left. | `store_preview` stores that title under the older number, for the whole cell. | `former_member_reads_no_title_that_the_list_of_a_member_fetched` |
| history-3, L5 | After a profile or conversation has shown a new name or a 404, lists and feeds show the old state. | Those reads commit nothing in the reader's cell. | `list_has_the_name_that_a_read_of_the_conversation_revealed`, `feed_has_the_name_that_a_profile_revealed`, `feed_omits_an_account_whose_profile_was_not_found` |
| history-9 | An active row of an unreachable cell becomes `unavailable` at a handoff. | Deferred previews stay in the old holder's memory for up to 20 s. | `active_row_of_an_unreachable_cell_stays_complete_across_a_planned_handoff` |
| K16 | After an upgrade from 0.3.0, rows are `unavailable` with no fault. CI showed it. | The first read of an old archive store waits for its conversion. | `old_store_is_converted_before_it_takes_reads` |
| K13 | A holder whose monotonic clock stopped serves stale reads. | A read lease depends on that clock alone. | `holder_whose_clock_stopped_during_a_pause_serves_no_stale_read` |

K13 also says that a send's intent has no margin at the permitted clock rates. The constant assertion in `messaging/intents.rs` holds with equality, and the
rates differ by less than a quarter, so that part is no bug.
