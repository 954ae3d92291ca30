# Charging costly work to its account

## Problem

Admission counts requests, and cells take turns. At the documented limits, one request costs a thousand times as much as another: a list of 50,000 rows, a group of 1,024 members, a page behind
an old reaction. Testers found one such case after another (limit-1 to 6, 9 and 11), and each fix made one operation cheaper. The rule that they broke is that no account may decide how long another waits.

## Options

The rejected ones were not built.

| Option | Verdict |
|---|---|
| Measure each request's processor time | A burst has started before its first cost is known. A commit's cost falls on other satellites, and the simulator would not be deterministic. |
| A token bucket of cost for each account | It needs the machine's speed: too high a rate protects nobody on a slow machine, and too low a one refuses requests on an idle one. |
| Weights in the core's admission | It runs before authentication and on the access satellite, so it knows neither the account nor its sizes. A write's cost is in the conversation's cell. |
| A window for each account | A hundred accounts have a hundred windows. |
| A window of archived records in the reader's cell | It includes the round trip, and must assume 16 KiB for each record. Pages of short messages would load one at a time. |
| **One window for each resource, where it is used, and accounts take turns** | Chosen. A slow machine releases it more slowly, so the estimates need only be in proportion. |

Cheap work bypasses the windows, which keeps sends and feed loads as they were. The thresholds are such that a whole admission batch, or an account's whole burst of writes, is a few windows.

## Every operation

| Operations | What a user can make large | Bound |
|---|---|---|
| Send, edit, reaction, deletion, change to a group | Bytes; local members and former members | Charged at the proposal, in the conversation's cell. Other cells' members are the [outbox](outbox.md)'s. |
| New conversation | Members; the rows of their inboxes | Charged at its start, and at the proposal |
| Post, upload | Bytes | Charged at the proposal |
| Follow, block | Follows; 64 rows | Charged at the proposal. Further rows are [left to readers](bugs/blocks-visited-every-group.md). |
| Positions, lookups, all pages | Items; the follows or blocks that they visit | Charged at the start |
| Conversation list, export | Rows | Charged at the start. An export stays quadratic in the conversations. |
| History, last message, edits, unread senders, erasure | Records in between | [Filtered](bugs/reaction-amplified-every-page.md) and charged at the archive holder |
| Followers | A cell's accounts | Charged in each follower cell |
| Sign-up, sign-in and other uses of a password | Nothing | Their own class and threads |

## Results

The testers' scripts, one run each, with a debug build on 8 cores at a load average of 40 to 55. The latencies say little there.

| Script | The unrelated account |
|---|---|
| limit-5 | 151 of 151 sends; the median was 122 ms, and 21 ms without the lists. 10% of the lists got 429. |
| feed-2 | 44 of 44 feed loads |
| limit-1, 4 and 11, chat-1 and 7 | Still pass |
| limit-2 | 19 of 169 reads failed before [the second flow](bugs/reaction-amplified-every-page.md). It passed once afterwards, on 7ad37d37. |
| limit-6 and 9 | Each passed once on 7ad37d37, on a quiet machine. Under load, their setup did not finish in 8 minutes. |

## Not covered

- Event streams are bounded by their number and batches, but not charged.
- An eviction of shown counts visits all of a cell's entries in one command, once for each eighth of them.
- In the core's admission, only the fills of a direct client have a separate flow. Feed loads, lists, writes and forwarded requests share their cell's.
- A request that waits here is not marked as shed when it is refused, so clients do not slow their other accounts for it.
