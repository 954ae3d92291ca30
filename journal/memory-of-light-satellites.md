# The memory of light satellites

## Problem

The fleet's allocator still [held 10 GB](first-cost-round.md) that no allocation used, and the target for all memory was 9 KB an account. **It is still missed.**

## What the memory was

Each satellite of a build with jemalloc's statistics and heap profile wrote both, 76 s into the load of the fleet's 800,000 accounts, on a quiet 32-core machine. One run each, in GB:

| | Anonymous memory | Allocated | Of that, in threads' caches | Unused slots in slabs | Free pages |
|---|--:|--:|--:|--:|--:|
| Before | 24.6 | 16.1 | 1.2 | 5.8 | 2.2 |
| After the first six changes below | 20.2 | 12.1 | 0.2 | 4.1 | 2.3 |
| Of that, the 174 largest satellites | 13.9 | 9.9 | 0.03 | 2.2 | 1.3 |

So the largest cause is slabs that a few blocks keep in use. Every satellite had four arenas, each with partly used slabs of 36 sizes, because its ten threads took them in turn. Its workers
also loaded their cells in different arenas at the start, and then ran on one thread. Buffers that reserved 256-640 KB were resident although untouched, wherever they got recycled pages.

Both runs also had 0.5 GB of hash tables. I suspect that the recovery elections at the start, which contact many peers, left those and many of the sparse slabs, but did not test that.

## Changes

The fleet needs a whole machine, so I used a model of it: 96 satellites, 50,000 accounts in 1,000 cells of uneven size, 3,000 operations a second, and leases of about the real length.
It had 1,210 MB, about 20 KB an account above an empty cluster. Each comparison ran at the same time on a shared machine, once; repeats differ by about 20 MB.

| Change | Its gain in the model, MB | How that was measured | Cost |
|---|--:|---|---|
| One arena, and four more only for the threads that load adds | 110-130 | Alone | Not seen |
| Caches only for threads that run turns | 70 | With no cache at all it was 86, and theirs hold 15 | 1.7% of a large fleet's CPU time, in frees by the log's and the cleanup thread. Those two now have caches again. |
| The log's writer allocates each write's buffer | 44 allocated, partly resident | Heap profiles | An allocation for each sync |
| A post cache's open segment has the size of the previous one | 30 allocated, partly resident | Heap profiles | A growing segment is copied. |
| Every 5 s, buffers lose the capacity of their largest burst, and routes of past tenures are removed | 30 | Heap profiles | They grow again. |
| An archive memtable that takes over 20 s to fill is flushed at 384 KiB, and up to 16 such tables await a compaction | 50 | Heap profiles. The preload leaves this shape too. | A light store's history page visits up to 16 tables instead of 4: [about 40 us more](archive-compaction-settings.md). Compactions write no more. |
| A block cache of 64 KiB instead of 256, and tables of 24 bytes instead of 56 | About 13 and 7 | Computed | More reads of the page cache, not timed |
| Huge pages for the heap only above 0.2 cores | 6% of a model with five times the accounts and fast orbits; none in this one | Alone | None: 171.7 and 172.4 s of CPU time |
| Free pages return after 1 s instead of 10 | 10-30; 5% with fast orbits at 2 s | Alone, at 2 and 0.5 s | 1.5-2 times the page faults under load, with equal CPU time |

With all of them (free pages at 2 s), the new features' state, and without the [smaller TLS sessions](tls-records.md), the model has 15.0 KB an account: cell state 8.8, the allocator 3.2, caches 0.9, workers 0.8, and the archive 0.5.
[Standby copies](standby-copies.md) then added 1.7 KB of logs, and the model had 16.4 KB in two runs of 7019263.
The fleet had 20.7 KB with the first six rows, and an empty cluster of 2.6 GB instead of 3.8.

## What failed

| Attempt | Result |
|---|---|
| mimalloc 3, without huge pages | 1,466 MB against 897, and CPU time within the noise of 3% |
| jemalloc's default cache sizes | 37 MB more, and CPU time within the noise |
| Slabs of one or two pages | Slabs of 20-28 KiB were a third empty under fast handoffs, and those of 4 KiB a tenth, so I expected a gain. There was none: 2,579 and 2,599 MB against 2,563. |

## Why cell state was left as it is

It is 2.7 KB an account on each of 3.25 replicas, for a checkpoint of 1.4. Previews, names and feeds are over 40% of it, and already have the checkpoint's encoding. These estimates are from the heap profile:

| Idea | KB an account | Reason |
|---|--:|---|
| No follower index on followers | 0.75 | Commands would have to carry their followers and follower counts, and a failover would have to build the index. |
| Encode inboxes again after their use | 0.45 | About 1% of the CPU time |
| Idle streams' headers in a `PackedTable` | 0.35 | Most sends would search two tables. |
| `Lazy` accounts | 0 | Every delivery reads its recipient's status on every replica, and a decoded value keeps its encoding too. |

All together would leave over 7 KB of cell state. So 9 KB needs everything else in 1 MB for each of the fleet's satellites, whose mean is 500 accounts. A larger population dilutes that part, but not cell state.
