# Handoff latency under load

## Problem

The transfer itself takes one hop. What surrounds it had never run under load: event streams, cache warming,
staging and log deletion. Figures are single runs unless several are listed, on 8-core VMs or a shared 32-core
machine. Paired runs used different VMs, whose speeds can differ.

## Event streams of a large cell

At a transfer, every stream on the old holder began to long-poll the new one. Now the old holder stays a
learner for 4 s, and wakes only the streams whose inbox changes; the clients move the others. One cell with
38,000 sessions and 30,000 accounts, a fifth of the peak rates, five handoffs:

| Variant | Remote polls | Penalty: local send, feed load | Delivery p99 in handoffs |
|---|---|---|---|
| Wake all within 200 ms | 450,170 | 66, 11 ms | 249 ms |
| Wake on change, first attempt | 3,473 | -6, 0 ms | **3,353 ms** |
| With the engine reporting commands to the old holder | 96,116 | 15, 18 ms | 101 ms |

The first attempt was on main for 25 minutes. Its unit test supplied the effects by hand, but the real engine
emitted none on a follower. The third row still had a p99.9 of 3.3 s, because writes in flight during the
transfer woke nobody; 4947094 wakes them. Three runs of each on that commit:

| Variant | Local send penalty, ms | Feed load penalty, ms | Slowest delivery in handoffs, ms |
|---|---|---|---|
| Wake all within 200 ms | 451, 470, 450 | 91, 107, 421 | 761, 1,379, 749 |
| Wake on change | 1, 0, 10 | 4, 12, 11 | 109, 167, 155 |

## A throttled successor

With the successor limited to 5 MB/s, the full sweep collapsed in both runs: one stopped, and the other showed
416,424 errors and missed the time limits for writes, feeds and delivery. It had not recovered 13 s after the
fault, on a saturated VM. I reproduced errors at a fifth of the size, with 1 MB/s:

| Variant | Errors | Feed misses | Slowest local send |
|---|---|---|---|
| As it was | 243 | 1,281 | 1,042 ms |
| Without the slow disk | 265 | 1,336 | 1,050 ms |
| Transfer to a successor that lags 150 ms more | 286 | 1,414 | 612 ms |
| Warm from a third of the lease ahead, not an eighth, with one batch in flight per worker | 0 | 5 | 268 ms |

My first guess was that the slow disk delayed transfers, so that whole feed pages were forwarded over the slow
link. That change removed no error and failed R1, and was dropped. The cause was a cold cache, whose fetches
then filled the link's queue beyond their timeout. The two parts of the fix were not measured apart. Archive
queries and resent calls still have no congestion control, so a link too slow for warming would collapse again.

The full sweep without faults had no error, but my own builds ran beside its first 100 s, so its percentiles say
little. That binary still had the dropped change.

With the warming fix, the full sweep with faults no longer collapsed: no error in 5.5 million operations, and
every write read back. It still failed the latency criteria, with penalties of 81, 63 and 27 ms and a slowest
local send of 5.8 s. Both full runs had over 30,000 overload refusals, and a p99 far above the target outside
handoffs too. I did not separate the shared machine's noise from long turns of the workers.

A last run of the unmodified scenario, at 983122b on an idle 32-core VM, suggests that most of it was noise,
though the code had changed too. It still failed four latency criteria: three p99s by under 5 ms, and the
slowest local send, at 617 ms with 844 overload refusals.

| Run | p99 in handoffs / outside: local send, far send, feed load; ms | Write pause p99 | Bytes per account |
|---|---|---|---|
| Shared machine, 170 s, no faults | 143 / 257, 187 / 274, 46 / 122 | 17 ms (median 5.3) | 910 |
| Shared machine, 220 s, faults | Penalties as above | 34 ms | |
| Idle machine, 336 s, faults | 74 / 66, 194 / 188, 38 / 25 | 8.2 ms (median 5.1) | 943 |

The first had 16 archive shards, the rest of the world at scale 0.0002, and 25,000 operations a second.

## Waiting for a warm successor

Keeping the lease is not enough. Clients changed satellite by the clock, so the successor would forward every feed
page, an estimated 20 MB/s, over the link that was too slow for warming. Now a client asks the holder to report the
end of its lease, and changes only then. The holder waits until the successor has acknowledged the first pages,
for as long as the clients can still see it. I rejected a redirect from the successor: old clients cannot decode
it, and it comes only after requests have queued on the slow link.

| A quarter of the sweep, one run each | Result |
|---|---|
| Forwarded calls in 150 s, before and after | 153 and 48, although the second run had a slower link and twice the cells |
| A link of 0.7 MB/s | 74 of 100 handoffs were late, most until the fault ended after 20 s. No error; slowest local send 87 ms. |

That second run also had 172 errors before its fault, while its worker got about a tenth of its core.

A holder that was not yet serving when warming was due, as after an election, never warmed its successor. I found
this by reading, after a run with a 10 s warm-up showed a feed penalty of 67 ms. The fix was not measured alone.

## The slowest send

I expected long turns, and logged each turn over 6 ms with its phases and CPU time, and each sync over 15 ms.

| Cause | Evidence | Change and result |
|---|---|---|
| The archiver planned a whole region's batches in one turn | 20-32 ms of CPU every 15 s | Inspections start up to 25 ms apart. The longest turn used 16 ms. |
| The benchmark closed all sessions in its last instant | Generators lagged by 107-110 ms in both runs | Sessions close 1 s later. |
| The benchmark polled all satellites at once | See [first-load.md](first-load.md) | Polls are spread over 4 s. |
| The shared disk | Syncs of 100-170 ms accompanied the slowest sends of both full-size runs | None. Other jobs wrote up to 1.3 GB/s. |
| Archive compaction | Adding 114 MiB to a 172 MiB store wrote 2,806 MiB with 64 MiB tables | Tables of 8 MiB, already chosen to save memory, write 1,342 MiB. |

**I did not reproduce the 617 ms or its refusals.** The closing sessions and the final reads are my best guess.
Deleting log segments was a wrong one: unlinking 192 MiB delayed a sync by only 10-18 ms.

My first run collapsed with 40% of its cores idle, while its workers waited 65% of the time in run queues. Later
runs pinned them. The last one, on 12 cores with longer batching intervals, had penalties of 18-21 ms, where the
run on 16 cores had at most 3 ms. I could not tell whether the shared cores or the newer code caused that.

### The slowest send is a property of the product

Three of the last four whole runs missed the 250 ms limit, with 419, 387 and 264 ms, each during a successor's fault. I had
blamed the machine. But in both runs of version 0.3.0, the highest p99 was in the same 2 s, just after the start of the last
sweep: 298 and 193 ms. Their 38 and 1 refusals were all for queue delay, so heartbeats were over 40 ms late.

My reading is that the throttled successor briefly fills its link when it becomes the holder. Two things would help, and
neither is built or confirmed:

- A refused write waits 250 ms and a backoff, although the queue delay that refused it was short. Writes could be refused
  only from a higher delay than reads. That needs a check on saturated machines.
- Cells under 10,000 accounts wake all their event streams at a transfer, and those poll the successor over its link. The first run
  had 423,000 such polls. The drain of large cells could apply to a worker's total of streams instead.

The first throttled sweep of each run had a lower peak. I do not know what distinguishes the two.

### The throttled successor, measured

I built both for 0.4.0, in effect: admission sheds only from 100 ms, and every cell drains its streams. Then I counted the bytes that each
worker sends, by priority. With all 200 cells, the four workers send 600 KB a second to each of two followers. **Replication alone needs 4.8 of the link's 5 MB/s.**
Conversation previews had raised the log of a send from 224 to 381 bytes; without them it would be about 3.5 MB/s. So my reading was wrong: the
link is not briefly full, it is too slow for the load.

| Build; one run each | Errors | Refusals | Slowest local send | Late feed entries |
|---|--:|--:|--:|--:|
| 0.3.0 | 0 | 1-38 | 264-387 ms | none |
| Previews and the new admission | 673 | 22,376 | 2,220 ms | some |
| Every cell drains, and the previous holder's entries go at bulk priority (not measured apart) | 0 | 229 | 442 ms | 107 |

Post notices have bulk priority, so they starve for the last 7 s of the throttle. The link's queue and the outbox's backoff add about 4 s, and feeds
miss their 10 s. Two changes followed: [notices share a priority with the standby's entries](outbox.md#later-changes), and
[most previews stay out of the log](conversation-previews.md#keeping-active-conversations-out-of-the-log).

### Waiting for room on the link

With previews out of the log and notices above bulk traffic, no feed was late. But the throttled satellite's link still fills once it holds the cells.
Warming batches have the lowest priority, so in e2225cf I postponed a handoff while one was 250 ms overdue. One run each, on 18 cores of a busy machine:

| Build | First throttled sweep: errors, slowest send | Second |
|---|---|---|
| Without | 1,364, 2.3 s | 29,348, 10 s |
| With | 0, 1.8 s | 63,785, 10 s; the machine was short of CPU time too |

I reverted it. In the trace, many cells moved within a second or two, and the successor's queue then reached 660 ms. Probably all postponed cells leave at the first
answered batch. They would have to leave one at a time, each after the effect of the last is known. And a holder whose link is full never gives a cell back.

## Smaller changes

| Change | Evidence |
|---|---|
| Forward the bodies of posts that reach the old holder after the transfer | Misses in 240,600 feed loads: 37 to 9. Feed penalty: 4.3 to 1.0 ms. |
| Delete log segments on another thread | The log's thread stalled for up to 58 ms. No stall above 8 ms was logged in later runs, on other machines. |
| Stage at 16 MiB/s until the receiver is needed | Not measured alone. By estimate, loading 64 MiB/s fills a worker. |
| A client moves 32 streams at once (2740172) | No gain: without it, the large cell's penalties were -2 and -1 ms. Reverted. |

## The largest cell is not solved

One cell runs on one worker. At the peak rates, 38,000 sessions ask for 31,000 operations a second, and a VM's
worker served 21,700 and refused the rest. With 500,000 accounts at 40% of the rates, the pauses were 6.2 and
7.5 ms and the first handoff was invisible in the plot. But the worker was overloaded for about 15 s in
mid-lease and again before the second handoff, with 78,692 errors. I did not find why; I had started three
other benchmarks by then. In both runs the checker also reported writes that the final reads had not verified
(14,076 and 2,081 violations), probably because those reads were refused too. It found none lost.

## Mistakes in the scenarios

- Importing 50 cells at once into one worker ended in timeouts. The preload now limits bytes per worker.
- Starting 30,000 sessions within 10 s overloaded the cluster before the measurement began.
- Cross-plane pauses differed by 34% between history sizes, but the outlier was the 10x region, which changed
  from the last plane to the first. With equal routes they differ by 2.6%.
