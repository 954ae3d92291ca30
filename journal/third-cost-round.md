# Why a fleet costs more than 0.5.0, and what limits it

## Problem

[The second round](second-cost-round.md) left Fleet at 2,843 operations per core-second against 3,150 for 0.5.0, with 0.33 syncs an operation against 0.23. The target is 6,300.
Standby copies were the suspect. **They are not the cause, the regression is not removed, and no target of CPU time, memory, disk or send latency is met.**

## Method

Each variant was a cluster of the `dev` profile with four workers a satellite, and the variants of one comparison ran **at the same time** on a machine that was compiling. The builds had no LTO.
Stretched polls were disabled, except in their own row. Equal builds differ by about 2% in CPU time, and by 0.01 in syncs an operation. The machine has no instruction counter.

| Model | Load | Resembles |
|---|---|---|
| Light | 4,900 operations a second through gateways, from 36 cities of uneven size, with leases of 83 s. The first comparisons had 3,650 from eight cities. | Fleet: 2,600-3,300 operations per core-second, 3.6-3.9 context switches and 0.37-0.39 syncs an operation |
| Terminals | Half of that, with 32 sessions a terminal and owners by cell | `peak.toml`: 1,650 operations per core-second, a send p99 of 62 ms |
| Busy | 9,800 a second in 80 adjacent cells | An average owner at the whole peak |

## Where the time goes

One profile of the light model, with the first three changes below. A sample counts in the first row that has a function in its stack.

| Work | Share, % | Follows |
|---|--:|---|
| Requests, the outbox and event streams | 12.8 | operations |
| Applying commands on three replicas | 6.7 | operations |
| Sending and loading checkpoints | 0.6 | accounts |
| Standby copies | 0.5 | accounts |
| Feed loads | 4.2 | operations |
| The rest of the replication engine | 11.4 | frames and commands |
| The rest of a core's turn | 6.9 | turns |
| `send`; `recv` | 8.5; 2.9 | frames |
| Sleeping and waking | 10.2 | turns |
| TLS, framing and emulation | 9.8 | frames |
| The thread's loop and mailboxes | 5.3 | turns |
| The log's thread | 17.3 | syncs |
| The archive, the allocator's threads and others | 2.9 | |

**A quarter of the time is the work itself, and the rest follows events.** An operation causes 1.5 turns, of which 0.25 only read an emulated frame ahead of its arrival. No function of Zimra has 0.4%.
The standby's share is that of short runs, with few compactions. It is 14% in `zimra-bench compare`, whose one cell writes half of its checkpoint every few seconds.
That is about 6 us of a batched send's 41, against 16-20 in 0.4.0. The archive's threads have 19% there, and the rest is flat.

## The regression

[The shorter wait before a send's later commits](one-batching-delay.md) causes most of it. With the whole interval restored, two pairs served 7% and 4% more per core-second, with 0.04-0.05 fewer syncs
an operation, and their local send p99 was 6 and 5 ms higher. That latency is a target too, so the shorter wait stays. Fleet had also had 0.32 syncs before standby copies existed.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| A busy holder delays its own sync until the end of its pause, if that is within three quarters of a round trip. It then often shares a sync that the satellite needs as a follower. | Syncs fell from 0.38-0.39 to 0.33-0.34 in three pairs, and from 0.11 to 0.09 when busy. CPU time fell by 4% and 0% in the two pairs without another change. | No latency that these runs show |
| Frames that commit nothing skip the prefetch steps, which moved empty batches of over a kilobyte. | 1.4% in one pair | |
| A core prefetches its five components at the start of a turn. | 3.3%, 1.0%, 1.3% and 0.7% | |
| A request's later rounds are limited by a token bucket, not by a minimum gap of 4.8 ms. | With no limit at all, the send p99 fell from 54.5 to 49.8 ms (light) and from 62.6 to 61.2 (terminals). | With no limit, 0.01 syncs when light and **4% when busy**. The bucket keeps a busy owner's rate of rounds; it was not measured alone. |
| The window of a checkpoint stream grows beyond 1 MiB on a long route without a queue. | From 4.2 to 16.8 MB a second over a round trip of 260 ms, in simulated time. [At the whole peak](where-the-time-goes.md), the last standby copies had taken 80 s longer than their cells; that run was not repeated. | About 5 MB of buffers for each such stream |

The first three together gave 2.7% and 2.4% in two runs. Only the counts are clearly outside the noise.

Fleet on quiet 32-core machines, **one run each, on different machines**. The later build has all of these changes, and others:

| Build | Operations per core-second | Handoff send p99; feed load p99, ms | Context switches; syncs an operation |
|---|--:|---|---|
| 67d812ef | 2,760 | 62; 30.7 | 3.39; 0.33 |
| 6995d118 | 2,936 | 54; 29.6 | 3.28; 0.30 |

## What failed

| Attempt | Result |
|---|---|
| Commands that no user waits for skip a heartbeat's round within 50 ms of another round, and fill a round at 16 KiB instead of 2 | 2% fewer rounds and 1-2% of CPU time, for 7-12 ms in the delivery p99. Nearly every round has a user's write. |
| A thread blocks on its sockets instead of pausing, if nothing is due at the end of the pause | 6% fewer context switches, but only 1% of CPU time: an empty wake-up is cheap. |
| The whole heap in huge pages | 2% of CPU time for 18% more memory |
| Pinning each satellite to one or two cores | 21% and 14% in one run, whose control was unusually slow, and nothing in the repeat. Pinning only the log's or the workers' thread gave nothing either. |
| Users' calls end a pause, as control frames do | 2 ms of the send p99 for 1% of CPU time. Not kept: only an emulated frame can be seen before it arrives. |
| Confirmation requests every 2 ms instead of 5 | Under 1 ms |
| The links' own thread never stretches its polls | With three busy clusters on six cores, the send p99 fell from 272 to 157 ms, but they served **26% fewer** operations per core-second. The busiest hosts of the whole peak had a slowdown of 1.4-3.3 with 1-3 idle cores, so stretching only while no core is idle may pay there. That needs many machines to measure. |
| LZ4 for the log (measured on its files, not built) | 18% fewer bytes, which would give about 7 KB an account. Equal timestamps of the preload are part of that, and the audits of deleted text could no longer search the files. |

## What stands in the way

| Target | Obstacle |
|---|---|
| Twice the operations per core-second | A light satellite batches almost nothing. A read that no clock may confirm needs three turns, on the holder, the follower and the holder again. A commit needs two syncs of three disk requests each. The rows that follow events would have to fall by over two thirds, and [longer intervals](roofline.md#a-whole-fleet) save 30% while missing every latency target. |
| A send p99 of 50 ms | A send across planes takes a confirmation, two crossings and two commits in series. Removing every batching delay after the first left 58 ms. Only `owner_resolution = 3` removes the crossings. |
| 7 KB of log | 4.25 checkpoints of 1.44 KB are 6.1 KB before any entry. |
| 9 KB of memory | Cell state alone is 8.8 KB, and the standby's copy 1.9. |

**One gain was unexplained** ([until later](code-in-huge-pages.md#a-kernel-that-collapses-no-file)). [Huge pages for the code](code-in-huge-pages.md) save 10-15% where they work. On the development machine all 288 processes of a cluster had them, and `MADV_COLLAPSE` also succeeded for a file that was
just written, evicted, or on `tmpfs`. On the machines that measure Fleet, three samples of `FilePmdMapped` were 0.
