# Cells disagreed after a forced recovery

**Found by** model testers on real processes of 0.4.0, after `zimra recover --accept-data-loss`; the lost group in a list (K14) by an earlier test.

**Symptom.** The recovered cell lacked the blocks, follows, posts and conversations that other cells had delivered, even after a request was repeated. Other cells kept
enforcing a lost block, counted a lost follow, and showed lost posts and groups.

**Cause.** A delivered notice is never sent again, a repeated request that changes nothing publishes none, and nobody told the other cells of the recovery.

**Fix.** The recovered cell's holder reads all cells from the directory, and publishes a notice to each through the outbox. A cell that receives one:

| State | Action |
|---|---|
| Its blocks and follows of that cell's accounts; conversations and names that concern them | Publishes them again |
| That cell's blocks and follower counts | Asks for each again. Resetting them instead would lift a surviving block for a moment. |
| Previews and names from that cell | Drops them, so that lists fetch them |

The recovered cell raises every author's revision, and answers each follower count with the head. Feeds accept that head although its newest post is older, and their cached bodies expire.
A cell that was recovered by an earlier release announces that once, after the upgrade.

**Cost.** Every cell visits its whole state once, in one command, for each batch of announcements. Nothing is announced while a directory shard is unavailable or unregistered.

**Tests.** The tests of `publishing::tests::reconciliation`, `list_of_another_cell_omits_a_lost_group_that_was_not_opened` and
`recovered_cell_lists_the_conversations_that_other_cells_had_delivered` were expected to fail before. `list_and_stream_pass_over_a_lost_account_and_group` no longer opens the lost group
first. `block_that_a_recovery_lost_ends_in_the_other_cell` runs on real processes.
