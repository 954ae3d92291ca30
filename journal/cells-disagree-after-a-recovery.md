# Cells disagree after a forced recovery

**Open.** Found by model testers on real processes of 0.4.0, after `zimra recover --accept-data-loss`; K14 by an earlier test and by reading. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| New | The recovered cell lacks other cells' blocks and follows, even after the request is repeated. | A repeat changes nothing in its own cell, so it publishes no notice. | `repeated_block_reaches_the_recovered_cell`, `repeated_follow_reaches_the_recovered_cell` |
| New | A lost block cannot be lifted in the other cell, and a lost follow stays counted. | The same, in the recovered cell. | `lost_block_can_be_lifted_in_the_other_cell`, `lost_follow_can_be_ended_in_the_other_cell` |
| New | The recovered cell lacks the conversations and posts that healthy cells had delivered. | Nobody tells those cells of the recovery, and they have removed the delivered entries. | `recovered_cell_lists_the_conversations_that_other_cells_had_delivered`, `recovered_feed_has_the_posts_that_other_cells_had_delivered` |
| New, K14 | A lost post stays in other cells' feeds, and a lost group in their lists. | Their cached bodies and previews stay valid. | `lost_post_leaves_the_feeds_of_other_cells`, `list_of_another_cell_omits_a_lost_group_that_was_not_opened` |
| New | `removed_post_ids` omits a deleted post from before the recovery. | By reading: an entry's number is counted back from the author's newest, which has jumped. | `refresh_reports_the_deletion_of_a_post_that_survived_a_recovery` |

Three of these tests passed at first: a delivered entry stays in its outbox until the next handoff, and sending it again repairs the loss.
