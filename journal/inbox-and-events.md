# Inboxes and event streams

## The problem

A conversation is ordered in one cell and read from many. Each member needs a conversation list
that never goes backward, and an event stream that resumes with no gap and no duplicate. The design
sets three constraints:

- A cell is copied every 80 s, within 4 KiB an account for everything, feeds included.
- A cursor holds 64 bits, so it cannot hold a sequence number for each conversation.
- The outbox between cells delivers at least once and in any order.

## The design

An inbox has one row of numbers per conversation, and a log in which every event has a position.
Consecutive messages of one conversation share a log entry: a million take 17 entries. An event
stream is only a position, so a handoff moves no subscription.

| Question | Chosen | Rejected by reasoning, not built |
|---|---|---|
| What a stream resumes from | The log: 128 entries at any age, and up to 16,384 for at least an hour | "Rows changed since the cursor" does not say which messages of a row are new. A fixed 256 entries expires after 256 interleaved messages. A fixed 1,024 costs an estimated 4-5 KiB for every active account. |
| What a notice says | The current version, with all spans of each recipient | One notice per record needs a FIFO outbox. I designed for one before reading the outbox, and had to start again. |
| Where a live event gets its text | An uncommitted attachment of the notice, in a small per-worker cache | Committing it writes the text to three more logs. Fetching it adds a round trip. |
| How cached text learns of a deletion | A copy is tagged with the conversation's deletion count, and is void for a row with a higher count | An eviction message can be overtaken by a late duplicate of the attachment. |
| State of a direct conversation | None apart from its stream and deletion count; its key names its members | An existence record costs a table lookup per send. |
| A far send whose sender's cell is handed off meanwhile | Only the home commit goes to the next holder | Running the request again repeats the far round trip, exactly in the window that the handoff penalty measures. |
| What a list or an event fetch commits | Only the records that it returns | Committing the newest version would put each subscriber of a busy group ahead of the notices, fetching for itself. |
| Retry of a group creation | The group's number is probed from the key's hash | A key index per creator is more state for the same exact result. |

## Measurements

All figures are from a shared 32-core AMD EPYC machine with a load average of 40 to 430, so the
times are upper bounds. The sizes are exact.

`cargo bench -p zimra-social --bench messaging` decodes and applies sends of 60 bytes on one
replica. The ranges cover three runs.

| Case | Time per send | Inbox in a checkpoint |
|---|---|---|
| 1,000 accounts, 2 sends each | 2.7-3.0 us | 77 B |
| 1,000 accounts, 20 sends each | 3.7-4.3 us | 304 B |
| 1,000 accounts, 64 sends each (ten rows, about 128 log entries) | 4.4-5.6 us | 636 B |
| 500,000 accounts, 1 send each | 10.7-11.8 us | 49 B |
| One group of 8 local members | 1.0-1.6 us | |
| One group of 1,024 local members | 37-47 us | |

Selecting a page of 20 from 5,000 rows takes 17-31 us, so rows have no second index by position.
The future of a waiting stream is 528 bytes, and that of a request 672.

**The goal of 10 us for a whole send on three replicas is not met**: applying alone takes 8-17 us
in a small cell. Updating eight cached inboxes is cheaper than updating two random ones, which
points to cache misses. `perf` on the whole benchmark agrees: 17% in `Arc::make_mut` (the first
access to a page or an inbox), 17% in ordered table searches, 8% in the key index and 4% in the row
search. I tried two changes, alternating them with the base on the third case:

| Variant | Three runs |
|---|---|
| Base | 4.3, 3.8, 2.8 us |
| Inboxes inline in their page, with no `Arc` of their own | 4.1, 3.7, 7.8 us |
| Linear search of up to 32 rows | 3.0, 6.3, 2.0 us |

The noise exceeds any gain, so neither was kept. Both need another trial on an idle machine.

Through HTTP on the `dev` profile with raised rate limits, from Lagos, with accounts in four cells
(one run, with handoffs, no error response):

| Request | Samples | Median | Maximum |
|---|---|---|---|
| Local send | 2,000 | 17.9 ms | 50.1 ms |
| Its delivery | 2,000 | 18.2 ms | 51.7 ms |
| Send to a group in Dhaka | 200 | 39.8 ms | 55.7 ms |
| Create a group of 1,024 | 3 | 60.3 ms | 81.2 ms |
| Get it with its members | 20 | 27.8 ms | 32.3 ms |
| List 20 of 5,005 conversations | 20 | 26.3 ms | 30.1 ms |
| List 200 of them | 20 | 29.1 ms | 31.9 ms |
| Resume 5,000 messages in 5,000 conversations | 1 | 401 ms | |

## What the tests found and missed

The model test passed its 40 seeds at the first attempt, so I broke the code in four ways.

| Deliberate defect | Caught by |
|---|---|
| No commit in the home cell | R12, R26, the model |
| Cached text ignores its tag | its own test |
| No deduplication of deletions | the model |
| An inbox merges only the last span | nothing; it now has its own test |

A longer sweep then found a real bug at seed 186: one deletion gave two events. I had skipped the
search of the log when a notice carried a new deletion count. But a repeated notice is rebuilt from
current state, so it can carry the count of a later deletion. With the shortcut removed, 3,000 seeds
pass.

Rereading found two more. A page was tagged with the deletion count after an archive read, although
its tail records were copied before it. And rows had no bound, so strangers could have grown one
inbox beyond a checkpoint frame; an inbox now keeps 50,000.

## Cursors of any age

To bound a handoff, the log had been cut to 10 minutes or 128 entries. A phone that was offline overnight then
got `cursor_expired`, and no reload tells it which old messages were deleted meanwhile. The log was also what
grew in the one-hour run (bounded-state.md).

| Option | Verdict, by reasoning |
|---|---|
| Keep more entries | Every entry is copied at every handoff, and some age still expires. |
| Rebuild events from the rows that changed | A row does not say where its conversation stood at the cursor, so messages repeat, and deletions are lost. |
| Move old entries to the archive | Chosen. At 64 entries, all but 16 become one record of a stream of that account, which is archived like any other. |

A reader finds its record by a 32-way search over positions, so the cell needs no index: a million records
take four archive round trips.

## An unreachable cell

One dead cell used to fail every list page that named it and to stop the event streams of everyone who had an
undelivered message there.

- A list cannot omit the row, which would be a backward read. But the row's numbers are in the reader's own
  cell, so it is returned with those and the kind `unavailable`.
- A stream seemed to need a cursor per conversation. It needs only one position per *dead cell*: everything of
  that cell from there on is undelivered. A cursor has 34 bits for its position and three 10-bit distances back.
  Beyond those bounds the stream waits, as before, and never skips.
- The first read waits 1.5 s, the length of a failover, so an ordinary failover shows nothing. The worker then
  skips the cell at once while one task probes it.

## Each deletion once

A repeated deletion notice was recognized by searching the log. Once only 16 entries stayed in the cell, the audit saw
18 of 12,337 deletion events repeat. An idle cell settles its outbox late, so its next holder repeats old notices.

| Option | Verdict, by reasoning |
|---|---|
| Keep deletions in the log for longer | A stopped cell repeats its notices at any age. |
| Keep every deleted sequence number | It grows with history. |
| Compare with the row's deletion count | Reads and later notices raise that count before the notice arrives. |
| Number the deletions, and keep ranges of numbers | A cell never gets those that its members could not read, so the holes stay. |
| Numbers, and in each notice the lowest one that the outbox still holds for that cell | Chosen. Lower numbers are final, so the holes close. |

A cell keeps one watermark for each far conversation that has had a deletion, and the numbers that overtook a pending
one. Notices that 0.2.0 published have no number, and are still compared with the log.

## Known limits

- A stream that is catching up on a far conversation fetches again whenever a deletion overtakes the
  fetch, so continuous deletions there delay it.
- Group changes are deduplicated among the group's last 1,024, and an account joins a group at most 256 times (see audit.md).

## One watermark for each cell

Version 0.3.0 kept a watermark for every far conversation with a deletion, for good, and scanned the outbox queue for each notice.
A deletion's number is now its outbox position. The lowest pending number is then the queue's first position or the destination's
first backlog entry, and one watermark covers a whole source cell. In the test, 200 conversations leave at most 2 entries. The
old table is kept, because notices of 0.3.0 can still be repeated, but no new deletion adds to it.

## Unread counts

`last_sequence - read_sequence` counted deletions and changes to the group, and a second membership had to raise the read
position to skip the absence.

| Option | Verdict, by reasoning |
|---|---|
| A counter in the row | Marking only some messages read cannot tell how many of those were deleted. |
| Count in the conversation's cell | It needs every deletion for good, or an archive scan, and a call for each list. |
| Ranges that do not count, above the read position | Chosen. A set is idempotent, and most rows have none. |

A change to a group is a topic of its own, because notices of records are merged and carry only the last number. A read that
overtakes a notice commits the tombstones and changes that it returns. That also corrects the counts that 0.3.0 left, which the
upgrade audit first reported as 649 changed responses. A row keeps 256 ranges; older ones are moved together, which keeps the total.

## Cursors of later pages

A later page had the inbox's newest position as its `since_cursor`. A conversation that became active during paging had moved
above the pages and was below that cursor. A `next_cursor` now carries the first page's position in its spare 30 bits. The feed's
older pages lost nothing, but their cursor repeated the newer pages, so they use the same encoding. The lists of posts, replies,
follows and blocks page by keys that never move, and have no `since_cursor`.
