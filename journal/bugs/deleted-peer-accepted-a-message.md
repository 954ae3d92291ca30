# A message to a deleted account got 201

history9-5, found by a model tester of request histories, and a lead of a model tester of the core. Both ran on real processes.

**Symptom.** A sender read a deleted account's profile (404) and then sent it a message (201). The first message was also accepted, at any time, if `zimra recover` had lost the conversation.

**Cause.** Only the block that closes a direct conversation refused the message. The erasure adds those 5 ms apart, and a recovery can lose one together with the row that would repeat it.

**Fix.** The command refuses a message to a deleted account of its own cell. If the conversation's home is the sender's cell, that asks the peer's cell first whenever its copy of the peer's names is hidden or
withdrawn, or it has neither names nor a row. A read commits those names before it shows a deletion.

After that first fix, the tester's script still got 8 of 16 messages through after an upgrade: the announcement of a recovery dropped the names, and resent only conversations that had a record.
It now resends empty direct conversations too, so the peer's cell regains the row and closes it.

A sender in another cell that had not seen the deletion [was fixed later](deletion-preceded-its-peers-cells.md).

**Tests.** `message_is_refused_once_its_sender_has_seen_the_deletion_of_the_peer` and `message_to_a_deleted_account_is_refused_in_a_conversation_that_a_recovery_lost` failed before.
`recovered_cell_regains_an_empty_direct_conversation_and_closes_it_at_the_deletion` failed after the first fix.

**Cost.** A message to a suspended account of another cell can take one more round trip, and 1.5 s if it is the first to find that cell unreachable.
