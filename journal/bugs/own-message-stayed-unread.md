# An own message stayed unread

history-4 and clients3-5. Found by a model tester of histories, and by a model tester of the first fix.

**Symptom.** A send got `outcome_unknown` and was stored. Its sender's `unread_count` included it for good.

**Cause.** A notice names only the sender of its last record, and notices merge. It also reaches only current members, which the first fix missed.

**Fix.** The holder adds an `OwnMessage` topic for each sender whom a merge, a wait, a failure or a change to the group would hide.

**Cost.** One small notice more in each of those cases, and a new variant of the stored topic.

**Tests.** The two tests `unacknowledged_message_is_read_by_its_sender_*` fail without the fix.
