# Active rows became `unavailable` at a failover

The rest of [history-9](previews-lost-at-a-handoff.md). Found by the model that fixed that.

**Symptom.** While a conversation's cell was unreachable, a failover of the reader's cell took the title and last message of a row that had just been active.

**Cause.** From a conversation's third notice on, its previews stayed in the holder's memory until it was idle.

**Fix.** Every notice commits its preview, and the deferral is deleted. Committing sooner would only shorten the window. Copies in the followers' memory
would cross the same links as the log.

**Cost.** That of [conversation-previews.md](../conversation-previews.md#keeping-active-conversations-out-of-the-log), which measured both designs for 0.4.0: 32% more bytes in
logs and 15% more between satellites. It was not measured again.

**Tests.** `active_row_of_an_unreachable_cell_stays_complete_across_a_failover` was expected to fail before. The test of the deferral's saving,
now `active_conversation_logs_each_text_once_in_each_cell_and_is_listed_without_calls`, permits one copy of a text for each member cell instead of one in all.
