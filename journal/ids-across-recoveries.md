# Ids, numbers and cursors across recoveries and restores

Model testers found five values that a device or operator kept, and that named something else after a forced recovery or a restore. Each had been added without an answer to that question.
The rule is that such a value keeps its meaning or is refused. This is the list of all of them, from the types of `zimra-protocol`. A new one needs a row.

| Value | After a forced recovery | After a restore |
|---|---|---|
| Account, post, file and upload ids | Numbers are skipped | Refused: `IdCipher` has the generation |
| Group ids, invitations | A group's number has the recovery count. An invitation has a nonce. | The same |
| Session ids | Numbers are skipped | Refused |
| Tokens, recovery codes | Compared with a stored hash of their secret | The same |
| Idempotency keys | Chosen by the client. That of a lost write stores it again. | The same |
| Message numbers: positions, quotes, targets, `after`, `before`, and message cursors | Numbers are skipped, and [the gap has no length](bugs/gap-counted-as-distance.md) | Only usable with a conversation id, which is refused |
| Notification numbers and cursors | [Numbers are skipped](bugs/notification-numbers-reused.md) | Cursors are refused. Numbers are issued again, see below. |
| Feed and inbox cursors, `Last-Event-ID` | Refused, [also by the conversation list](bugs/announcement-repaired-too-little.md) | Refused |
| Cursors of replies and likes | Refused: they have the recovery count | Refused |
| Cursors of an author's posts, blocks, follows and followers | They continue in the present list | Refused |
| Export cursors | As the list that they are in | [Refused](bugs/export-cursor-survived-a-restore.md) |
| Report ids | Numbers are skipped | [Refused](bugs/report-id-survived-a-restore.md) |
| Positions in the log of operators' acts | Never printed | The same |
| Lease numbers, in receipts and `status` | Raised by over 10^13 | Issued again. No request takes one. |

## What remains

- A notification number is the only value that a request takes without an id. After a restore, an app that sends an old read position before it has met a 410 marks new notifications as read, if as many have arrived.
- A peer's read position can lie in a gap, and so above `last_sequence` until the next record. It still says that the peer has read every surviving message.
- `backlog_limit` subtracts from a row's last number, so it can omit messages before a gap although fewer than the limit follow them. The `gap` event reports them.
