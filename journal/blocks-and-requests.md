# Ending harassment with a block

**Problem.** A stranger put an account into 40 groups in a second, and their titles stayed in its list after it left. A blocked account read its blocker's new
profile and posts, and reached the blocker through its display name, a shared group, and a group's title.

## The state of a row

| Option | State | Cost of a notice | Verdict |
|---|---|---|---|
| A byte in each row, set when a notice creates it | 1 byte a row, and a new format of every inbox | A search of the follows | Not built |
| **Derive it when a list is read** | Only what a user has changed | None | Chosen |

The cell already marks the rows that their owner has never used, for eviction. A request is such a row whose initiator the owner does not follow, so one block hides all of
a stranger's requests without a write for each. A hidden row stores its last sequence number, so its next record shows it again with no work on the path of a send. The costs: a group's
initiator is its creator, not the member who added the owner ([since fixed](bugs/request-followed-the-creator.md)), and a follow changes a state without `since` reporting it.

## A shared group

[An earlier decision](bugs/block-in-a-shared-group.md) delivered a blocked member's messages, because hiding a record leaves a gap, and refusing it lets one member silence all. Withholding
only its content does neither. It is a filter on the reply, so an unblock restores the text, and caches stay shared. At first it worked in one direction, so that no member could hide its messages from the admins by blocking them. But then
a harasser went on reading its blocker. It now works in both: an admin still sees that the records exist, and can delete them and remove their sender.

A title had no sender in a list, so any member's block of an admin refused that admin's titles, and an earlier title stayed. A field for the sender would change the formats of groups, former members and previews.
Instead the stored title ends with its sender, behind a character that no title has. The same filter then withholds it, and the refusal is gone.

## A profile across a block

I planned 404. But an account could then block its target first, and the target would have no profile from which to block or report it. Both now see the handle and the counts.

## New members

Only an account's own cell knows its suspension and its setting, so a new conversation or addition now costs one more round trip to the members' cells. I did not measure that.

A group must not wait for an unreachable cell, so that check was skipped at first, and a suspended, deleted or unwilling account became a member.

| While the account's cell is unreachable | Verdict |
|---|---|
| Refuse with 503 | One cell would stop the creation of every group with one of its accounts, which 0.5.0 accepts. Chosen for a direct conversation, whose reply needs that cell anyway. |
| Keep suspensions in the directory | It lacks the follows that the setting needs. |
| The account's cell rejects the notice | Its reads and sends reach the group without a notice, and the group would count it as an admin. |
| **The group records the addition, and keeps the account out of its members until its cell answers** | Chosen. Every rule that reads the members excludes it without a new test. |

At first a confirmation sent the account one notice of all its records. A randomized test of the outbox then missed the event of a deletion from before it. So the outbox now holds the group's notices
for that cell until the confirmation, since both wait for the same cell. That made a deadlock, which a tester found on real processes: a refusal waited, like an erasure, for the backlog of each member's cell that is not
known to be unreachable, and nothing probed a cell whose whole backlog was held. A refusal now waits for no backlog, and such a cell counts as unreachable.

Others see the record and the list entry meanwhile, and no design avoids that. The group's cell has the same inputs whether or not the unreachable cell suspended the account just before the outage. It must acknowledge
the addition of an account in good standing, whose adder then reads it back (P3). So it does the same for the other, and only the effect can wait.

## Unread counts and pushes

A blocked member's message in a shared group counted as unread and caused a push. A notice names a sender only to that sender's cell, and only that of its last record.

| Option | Verdict |
|---|---|
| Each notice names all senders | Bytes for every send, also without blocks. A backlog's records can be archived, and reads overtake notices. |
| Recount the row at each notice, without blocked senders | Every list of an account with a block would call its groups' cells, and fail while one is unreachable. |
| The push asks the group's cell for the new records' senders | Built first. The count stayed wrong. |
| **A second set of exclusions, which the reader's cell fills from previews** | Chosen. A short message that arrives alone has its sender in its preview, and needs no call. A list or push asks the group's cell about the others once, and that reads no record unless one of the accounts is a member. A change of blocks replaces the set, so the count depends only on the current ones. |

If the group's cell is unreachable before such a record is checked, the list must either fail, omit a message that may count, or count one that may be withheld. It counts it, as 0.5.0 did and as it does a deletion
that has not arrived, and `since` delivers the row again.
