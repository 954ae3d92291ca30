# A key was accepted with other content (api-15, chat-5, feed-14)

**Found by** three model testers. The test below also found the reads of notifications.

**Symptom.** A send's key with another `read_sequence` marked unseen messages as read. `DELETE` with the key of a like removed it.

**Cause.** `read_sequence` was no part of a message. Likes and reads of notifications have no fingerprint, so other content was another write.

**Fix.** A message stores `read_sequence` as a part, which its hash covers. `ExclusiveWrite` looks up a second result: the opposite write of a like, or a record of the key alone. Both last for good, and leave the cell.

A message of 0.6.0 lacks the part. So in a cell that had accounts before the finalization, a send with `read_sequence` also repeats one without, and gets 201.
If the first really had none, that changes nothing, because it has already raised the position to itself.

**Cost.** 2 to 4 bytes for a message with `read_sequence`, about 45 bytes of log for a like, and one more result for a read of notifications.

**Test.** `every_declared_write_keeps_the_contract` runs each write of `declare_writes!` for accounts, posts and conversations, and fails if one has no case.
It sends other content, and repeats the write from another session after later writes, with clocks an hour ahead and behind.
