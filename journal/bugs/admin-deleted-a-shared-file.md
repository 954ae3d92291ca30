# A group's admin destroyed a file of another conversation (daily-2)

**Found by** a model tester of daily use. An app sent one upload to a peer and to a group. After the admin deleted the group's message, the peer's photo gave 404.

**Cause.** Every deletion of a message deleted its files, and nothing knew which messages have a file.

**Fix.** A send gives each of its files a *reference*, a hash of the conversation, key and content. The first is a record in the owner's stream of markers, whose key is the file,
so it moves to the archive and the usual deduplication detects a second one. Only then does the cell get entries. An admin's deletion ends one reference, and the last one deletes the file.
The sender's deletion, a takedown (also of the tombstone) and the expiry delete it regardless.

**Rejected.** Refusing a second attachment breaks programs of 0.6.0. A count in the cell takes memory for every photo for 33 days, and is not idempotent. A watermark for each account cannot tell a
second message from two uploads that are sent in another order.

**Cost.** One command and one archived record for each file of a message. The send waits for it, and a further send of that file for two commits.
In three cases an admin's deletion leaves a file until its expiry, because the other error would lose data: the file precedes the finalization of the upgrade, over 255 sends have named it, or a send that named it got a retry signal and was abandoned.

**Test.** `deletion_by_an_admin_removes_a_file_only_with_its_last_message`, `refused_send_does_not_keep_a_file_from_an_admin`.
