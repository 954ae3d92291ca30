# An aggregator for post notices

**It saved no CPU time, and was removed.** Commit 040f630d has it.

## Problem

A post has followers under about a dozen satellites. Each worker called each of them in every tick, so on a fleet at a few percent of the peak
a call carried one or two notices. Such a call costs two frames, two wake-ups and a task with cold caches. The outbox made 21,000 calls a second for 73,000 operations,
and its tasks alone were 7% of a local profile.

## Options

Only the last was built. The gains of the others are estimates.

| Option | Verdict |
|---|---|
| A tick of 800 ms | Few calls merge while they are this sparse: 20% fewer, for 400 ms of feed lag. Replies would no longer share the next tick's frames. |
| Gather a satellite's workers | Fewer calls, but the same frames. |
| The owner of a fixed cell as the aggregator | The router would avoid a dead one, but it is already busy, and there would be too many. |
| **The centre of a block of 4 planes and 18 slots** | There are 24, most of them idle. A sender makes one call, and an aggregator one for each destination. |

## Design

The aggregator reuses the receiver's buffer, one phase earlier. Senders now tick 130 ms before it, which adds that much to the lag of every post.

It is a new dependency of posts between healthy satellites, so it must never be needed. A worker uses it only after a probe. If a call is unanswered after 2.8 s,
the worker sends the same notices directly, and probes again after 10 s. A failure therefore delays the posts of one block by about 3 s, once.

Retries, steps with over 512 notices and steps with under six destinations go directly. So at the whole peak, where calls are full anyway, the busy workers bypass it.

## Measurements

`peak.toml --profile dev --scale 0.0005` for 20 s, both builds at the same time on a shared machine, once. Its 32 satellites are one block.

| For 1,000 sends | Direct | Aggregator |
|---|--:|--:|
| Calls of post notices between satellites | 714 | 398 |
| Interactive frames | 8,275 | 7,679 |
| Median feed lag, ms, in buckets of 25% | 444 | 555 |

`peak.toml` at scale 0.02 through city gateways for 30 s, on a quiet 32-core machine. Each column is one run, and such runs differ by up to 7%.

| | Direct | Aggregator |
|---|--:|--:|
| Operations per core-second | 2,666 | 2,631 |
| For each operation: calls; frames; tasks | 0.44; 1.63; 0.91 | 0.33; 1.54; 0.81 |
| Context switches for each operation | 3.03 | 3.13 |
| Senders' calls of post notices | 284,000 | 53,000 |
| Opened connections | 3,221 | 7,315 |
| Memory of connections, GB | 2.8 | 1.5 |
| Feed lag p99, ms | 694 | 867 |

## Decision

I had expected 5-10% of the CPU time, from a cost for each call. But a light fleet's cost follows its wake-ups. My explanation is that the direct calls of one tick
already share theirs, while the aggregator adds a phase, wakes idle satellites and opens connections. An unproven gain is not worth later posts and another satellite that can delay them.

It may pay from about a tenth of the peak, where satellites are awake anyway. That is not measured.
