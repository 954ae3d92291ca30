# Forced recovery: never issue a lost number again

## Problem

`zimra recover` continues a cell from a replica that may lack acknowledged writes. Every counter of the cell
then went backward, while other cells, caches, the archive and devices kept the lost values. The closing audit
found the worst case by reading: a new account got a lost one's index, and with it that account's conversations.
Listing every counter showed more.

| Reused number | Consequence |
|---|---|
| Account index | The new account reads the lost one's conversations and has its followers. |
| Message sequence | Members' inboxes are already past it, so the new message causes no event and counts as read. |
| Post sequence, author revision | Caches serve the lost text under the new post's id, and feeds ignore the new head. |
| Follow or block version | The other cell ignores a new block as outdated. |
| Inbox or feed position | An old cursor silently skips new entries. |
| Group number | A retried creation continues a lost group, whose members may have changed. |

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A generation in each public id | The leak is in the internal keys that other cells store. Widening those changes every stored type, for an event that most clusters never see. |
| Ask the other cells for the highest values | There are 16,000 cells, some may be down, and devices and caches cannot be asked. |
| Derive numbers from the clock | An index has 32 bits, and tables by index are dense. |
| Fill a skipped range with placeholder accounts | They would be copied at every handoff. |
| Skip a fixed range of every counter, and record the gaps | Chosen. A cell without a recovery pays one test of an empty table, and its checkpoint is unchanged. |

The skip is a command that the new only voter appends before it serves, so every later replica applies it at
the same index. Counters of accounts jump at once. A stream may have been lost whole, so it jumps with its next
record, to a floor that follows from the number of recoveries. To a member, a gap looks like having left and
joined again, for which pages, unread counts and events already had spans.

## What the test found

Archive versions were already safe, since they follow the clock. But the first test that archived, recovered and
archived again lost **all three copies**. The holders still had the manifests of the lost batches, the new batches
had overwritten some of their records, and each holder's audit took that for damage. A holder now empties those
manifests when a batch builds on an older version than its own.

## Reply lists

Reply lists skip no numbers, because every post can have a list, and each gap would stay in the cell for good. A
position appears only in a page cursor, so the cursor now has the cell's recovery count, and expires like a feed's.

An old list's header is archived, and found through the key index, which keeps one entry for a key. If the recovery lost
the list's second eviction, that entry named a lost record, and the list came back empty. Keeping every entry would
turn each lookup into a scan and change the archive's format. Instead the lookup now tells "lost" from "absent", and
only "lost" scans the author's headers, newest first.

Reasoning about that lookup found another defect, which a test confirmed. A cell that archives its surviving records
again replaces their chunk with a shorter one. The index entry of a lost record then names nothing, so the holders took
it for damage, and the retry of that message got `unavailable`. The call now says which numbers the cell has not archived.

## Assumptions

- The ranges are fixed: a million sign-ups, 64 million positions, 16 million posts of one author.
- A recovery from a replica that predates an earlier recovery learns its count from the arbiters (recovery-from-before-a-recovery.md).
- Restoring a backup rolls back every cell together, and `restore_generation` already changes the public ids.
