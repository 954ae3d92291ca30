# A send with `read_sequence` made the conversation list unavailable

chat-2 and record-5. Found by two model testers, of conversations and of recorded histories.

**Symptom.** After such a send to a busy far group, the sender's whole list got 503: for 8 s with 15,000 unread messages, or for the whole outage of that group's cell.

**Cause.** A send's view named no pending record, and a notice only the newest message of each sender. That is enough if a message raises the read position. A detached row made up for it with a recount, which needs the group's cell.

**Fix.** Every update names all that it passes, and no send leaves a recount.

- Notices and reads name each unsettled own message. The set has the encoding of the former map, so 0.6.0 decodes it, and keeps the newest.
- The index keeps a message while the backlog has its sender's topic, which merges their numbers.
- `StoreDetachedMessage` returns the pending records, and `MergeOwnMessages` commits them with the view and the read position.

A shorter recount, as one report suggested, would still have failed in an outage. One recount remains, for a plain send whose commit races with the row's first `read_sequence`. That send's next command removes it.

A new row of a full list was recounted too, in case 0.4.0 had evicted it. Now only lists that were full at the finalization do that.

**Cost.** A notice has about 7 bytes for each further unsettled message of its cell's senders, normally under 16. A send with `read_sequence` commits once in its sender's cell, not twice.
An outage keeps one entry for each message that the unreachable cell's accounts still manage to send. Of the messages that 0.6.0 has left in a backlog, only each sender's newest is named.

**Tests.** Both `list_outlasts_the_cell_of_a_group_after` tests and `counts_are_exact_and_need_no_recount_under_lost_and_reordered_messages` fail without the fix.
