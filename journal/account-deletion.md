# Deleting an account

## The problem

An account's posts, profile and tokens must go within 10 s, and its messages must become tombstones. It can have any
number of posts, mostly archived, and messages in 50,000 conversations of other cells. No index leads from a sender to
its messages. The cell changes holder every 10 to 80 s, and any cell can be unreachable.

## Design

Hiding and erasing are separate. One command replaces the account with a stub and hides its head, as a
[suspension](evicted-posts.md#suspension) does, so the 10 s do not depend on the account's size. The stub keeps the
deleting session: the core runs a request again after a handoff, and that run would otherwise report 401 for a
deletion that succeeded. The alternatives below were rejected by reasoning.

| Option for messages | Verdict |
|---|---|
| Filter deleted senders when a page is read | A lookup on every read, in every cell, for good. The text would stay on disk, and open screens would get no event. |
| An index of each sender's messages | A cost on every send, for a rare operation. |
| An outbox notice, after which the conversation's cell scans by itself | Needs pending work in both cells, and a second resumable task. |
| The account's cell lists its conversations, and drives each scan by calls | Chosen. One table, and the existing command for deleting a message. |

Each round takes one page of every conversation, newest first. So what people see goes first, and a long or
unreachable conversation delays no other. The scan reads other members' messages too: a group of a million messages
takes 5,000 rounds, which is 12 minutes at an archive round trip of 150 ms (estimated). Erasures of archived records
wait in the cell for the archiver, so the work pauses while 16,384 are pending.

## Sends in flight

A send that was authenticated before the deletion can arrive after the scan has passed. Waiting for it would be a
timer, and a table of deleted senders would cost every send a lookup. The first call for each conversation uses the
checks that a send already has: the account leaves a group, and a direct conversation gets a permanent block. The other
member therefore gets `blocked`. The list of conversations is taken one command after the deletion, and includes open
intents, so that a first send to a conversation is not missed.

## Not erased

The handle in the directory, the account's blocks, group titles, and the numbers and times of tombstones. A conversation
beyond the inbox's limit has no row, so it is not found.
