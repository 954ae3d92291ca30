# A deletion was acknowledged before its peers' cells knew of it

The rest of [history9-5](deleted-peer-accepted-a-message.md), found by a model tester of request histories.

**Symptom.** After `DELETE /accounts/me` had returned 204, a message to that account got 201 if the conversation's home was the sender's cell.

| Cause | Fix | Test, which failed before |
|---|---|---|
| The hidden names reached that cell through the outbox, after the acknowledgement. | The deletion and its repeats commit them in each cell for which the outbox still has them, as a block does. | `deletion_is_acknowledged_only_after_the_cell_of_a_peer_learns_of_the_deletion` |
| A send skipped the check of a hidden peer if that peer's cell was unreachable. | It gets a retry signal. | `message_is_not_accepted_while_the_cell_of_a_deleted_peer_is_unreachable` |
| The account's cell had not yet learned of a new conversation. | A send checks every peer without visible names. Those arrive only once the peer's cell has a row for the sender's cell. | `message_is_refused_in_a_conversation_that_the_cell_of_the_deleted_peer_lacks` |

**Cost.** A deletion takes a round trip and a commit for every 128 cells of its peers. While one of them is unreachable, it gets `outcome_unknown`, although the account is closed and its erasure runs.
A message to a suspended account, or one in the first moments of a conversation, can need the peer's cell.

**Changed tests.** The expected failure required both a 204 and a refusal across a partition. Only a call to the peer's cell in every send could give that, so its replacement requires that there is no 204.
`erasure_without_progress_is_reported_until_it_continues` now expects `outcome_unknown` from its deletion.
