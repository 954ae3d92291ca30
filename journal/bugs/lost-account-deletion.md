# Cells disagreed about an account's deletion after a forced recovery

core7-2 and core7-6. Found by a model tester of the operator's tools, on real processes.

| Lost | Symptom | Cause | Fix |
|---|---|---|---|
| The erasure, in a conversation's cell | The deleted account's text and membership returned for good. | Its own cell had finished that erasure. | The [announcement](cells-disagree-after-a-recovery.md) restarts the erasures in the recovered cell. |
| The deletion, in the account's cell | The live account and its peers stayed `blocked`. | No notice could lift the block that closes a direct conversation. | The announcement lets the next notice replace it. A cell that still has the deletion confirms the block. |

**Tests.** `lost_erasure_of_an_account_of_another_cell_is_repeated` and `direct_conversation_opens_again_only_if_the_recovery_lost_the_deletion` failed without the fixes.
