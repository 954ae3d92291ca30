# Unread counts were wrong after a forced recovery

core7-3, core7-4 and web7-1. Found by two model testers on real processes.

| Symptom | Cause |
|---|---|
| The recovered cell counted own messages, deleted ones and changes to groups. | It was sent only each conversation's last number again. |
| Another cell did not count a message whose deletion was lost. | Exclusions only grew. |
| Another cell listed a lost message. | Its holder committed a deferred preview after the announcement. [Those are gone](previews-lost-at-a-failover.md). |

**Fix.** Both cells discard the exclusions of the rows between them, and [recount](unfinished-recount.md) those at their next read. A step from before that does not advance the new recount.

**Cost.** That of the recount, once for each such row with unread records. Counts can be wrong until the recovery is announced.

**Tests.** `recovered_cell_counts_only_the_live_messages_of_others_as_unread` and `list_of_another_cell_reflects_lost_messages_and_lost_deletions` fail without the fix.
