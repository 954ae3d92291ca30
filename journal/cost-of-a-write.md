# The cost of a write above replication

## Problem

On the busiest satellite, 19,000 writes a second caused 58,000 proposals, 52,000 tasks and 80 MB of log. The aim was half of each. **It is missed.**

## Counts

A temporary patch counted by type. The load was a tenth of `busiest_satellite.toml` on the `dev` profile: 70 cells with 200 sessions each, for 20 s.
Each column is one run, and adds one change. Its times are void, because the machine was shared with builds.

| For 1,000 sends | 0c4d2b8 | Gathered notices | Preview in the sender's command |
|---|--:|--:|--:|
| Messages and posts | 1,122 | 1,122 | 1,121 |
| Senders' rows in another cell | 513 | 513 | 518 |
| Commands of notices (by subtraction in the last two columns) | 1,144 | 263 | 250 |
| Settlements | 77 | 72 | 72 |
| All proposals, with those of handoffs and the archiver | 2,934 | 2,047 | 2,079 |
| Calls to the sender's own cell | 513 | 513 | 6 |

Those sends had 1,721 message notices, and their 123 posts had 2,645. The first two rows are 56% of the start, and each is awaited by a user. So no
change to notices can halve the proposals. Tasks are 1,250 requests, 975 calls and 340 of the service. Commands are only 1.4 of the 7 MB of log; checkpoints and padding are the rest.

A profile with call graphs put all request handlers, calls, event streams and the outbox at 8% of that cluster's CPU time, and applying commands at 5%.
I had expected twice that. On a light fleet the outbox's tasks alone were 7%, which led to a failed experiment with an [aggregator](notice-aggregator.md).

## Changes

| Change | Own gain | Cost |
|---|---|---|
| A busy cell delays the notices of offline accounts for its next command | 30% of the proposals | Such an account's list is up to 450 ms older. |
| The reply to a remote send brings the preview, and the sender's notice is dropped if the state covers it | A light cell, which gathers nothing, commits one command for such a send instead of two. A list right after it needs no call. | Up to 600 bytes in that reply. |
| A notice omits its sender's earlier messages, which it implies | Not measured | |
| No search of the unused rows if the sender has read the row | 4.8% of `compare`'s batched sends | |
| An index of the streams of refusals | 2.4% of those | 16 bytes for each such stream |
| A slab of running writes instead of a map | 1.1% of those | A repeat after a suspension scans it. |
| The members' status is prefetched with a direct message | Not measured; `append_message` itself had 2.3% of those, which I took for that cache miss | |
| Previews are prefetched with their notices | Applying them fell from 1.0% to 0.7% of the 70 cells, the prefetch included; within the noise | |

The percentages are shares of samples in one local profile before the change, of functions that are absent or negligible in one after it.
What limits `compare` now is flat: applying on three replicas 30%, the request 14%, the archive 10%, the log 6%, terminals 6%, checkpoints 4%.

"Offline" first meant "has no waiting stream". But after a handoff the streams still wait on the previous holder, so an active feed reader counts as online too.
My first rule delayed a notice if the cell had committed another within 450 ms. That delayed a lone conversation for nothing, and failed two tests.

## Rejected

- **Not sending the sender's notice.** The conversation's cell would need an acknowledgement in its place, which costs about as much.
- **Sending the notices of offline accounts with the post notices.** The sender would have to remember who is offline. A message is the usual reason to come online, so the next ones would be late.
- **Typed calls within a satellite, and the archiver's batches.** Encoding those calls was under 0.3% of the profile, and the archiver's tasks 0.3%.

## Why a send to another cell keeps two commits in series

After the acknowledgement, the sender's list must show the message's number, even if the conversation's cell never answers again and the sender's holder is lost.
So a quorum of the sender's cell must know the number. It must also know that the message is committed, or a list could show a number that another message later gets.
The conversation's cell knows that only at the end of its commit, so a round of the sender's cell has to start after it.

Anything that the sender's cell commits earlier, be it an [intent](send-intents.md) or a predicted number, leaves it in doubt, as in a two-phase commit. Then the list must
fail or omit its numbers, which was [a bug](bugs/open-intent-failed-a-list.md). Two cells with the same voters would almost never be in doubt, but their sends are not the tail, and would take a third command.

## The slowest routes

`zimra-bench routes`, on a shared machine, where a read takes 15 ms and one Argon2id hash about 30:

| Route | Median before, ms | Change |
|---|--:|---|
| Sign-up | 157-189 | The lookup of the handle shares the round trip of the rate limit. **No gain is measurable** in `dev` (171 against 169), where that round trip is short. |
| Password change | 101-117 | Its three hashes run at the same time: from 114 to 60, with both builds running together. |
| Sign-in | 79-83 | None. Each of its four steps needs the result of the one before. |
| Follow | 37-67 | None. About a third is the optional wait for the follower count. |

I guessed that page faults were a quarter of a hash, and would have reused its 19 MiB. They were 2%.
