# Add and Leave overtook a message with a file

fix3b-2. Found by a model tester of the web client. 0.6.0 has it too.

**Symptom.** A member who was added during an upload read the earlier message, and after Leave it was refused. A file also overtook an unsent Remove, so the removed member read it.

**Cause.** Messages with files are a target of their own in the outbox, and targets had no order.

**Fix.** By [`isBlocked`](../web-client.md#one-outbox-for-all-writes), a change of members and the other writes of its conversation never overtake each other.

**Tests.** Seen to fail without the fix, in `ordering.test.js`: "Add follows an earlier message with a file", "Leave follows an earlier message with a file", "a message with a file follows an earlier Remove".

**Cost.** A change of members, and the texts after it, wait for an earlier upload.
