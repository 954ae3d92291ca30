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
initiator is its creator, not the member who added the owner, and a follow changes a state without `since` reporting it.

## A shared group

[An earlier decision](bugs/block-in-a-shared-group.md) delivered a blocked member's messages, because hiding a record leaves a gap, and refusing it lets one member silence all. Withholding
only its content does neither. It is a filter on the reply, so an unblock restores the text, and caches stay shared. It works in one direction: otherwise a member could hide its messages from the admins by blocking them.

A title has no sender in a list, and storing one would change the previews. So any member's block of an admin refuses that admin's titles. The admin can remove the member.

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

Others see the record and the list entry meanwhile, and no design avoids that. The group's cell has the same inputs whether or not the unreachable cell suspended the account just before the outage. It must acknowledge
the addition of an account in good standing, whose adder then reads it back (P3). So it does the same for the other, and only the effect can wait.

## Pushes

A blocked member's message in a shared group caused a push. The test for it was in the state machine, but a notice names a sender only to that sender's cell, and only that of its last record.

| Option | Verdict |
|---|---|
| Each notice names all senders | Bytes for every send, also without blocks. |
| Recount the row at each notice, without blocked senders | It would also correct `unread_count`. But every list of an account with a block would call its groups' cells, and fail while one is unreachable. |
| **The push asks the group's cell for the new records' senders** | Chosen. Only an account with a block and a subscription pays, once a push. A withheld record still counts as unread. |
