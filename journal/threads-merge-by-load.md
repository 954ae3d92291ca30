# Threads that merge by their load, and why a satellite keeps four workers

## Problem

The busiest satellite refused requests and had a send p99 of 700 ms, and a confirmation took up to 80 ms. Two suspects were too few
workers, and the workers that stayed on the links' thread. A medium satellite had the opposite fault: with 16,000 operations a second
it ran 13 threads at a fifth of a core each, and futex calls were 13% of its profile.

Unless a figure says otherwise, it is from one run of a build without LTO, on a machine with a load average of 40-80. Only shares of a
profile and counts are of use there.

## Changes

| Change | Gain alone |
|---|---|
| The links get their own thread at the first split | Not measured alone |
| A thread merges into the lightest one of its kind, if both together use under 40% of a core. Before, it merged only into the links' thread, at a fixed share that fell with `worker_count`. | Not measured alone |
| A worker's two shares of terminals leave together, and those of several workers share a thread | Side by side, with the changes of [hot-cell.md](hot-cell.md): 0.51 to 0.41 context switches an operation. Both runs were overloaded. |

A merge takes at least a second for each thread that receives one, so four threads need about three seconds to become one.

**I first moved the workers and left the links,** because the links' thread was the one that never ends. Then a fleet's free memory in
the allocator grew. A burst of 13 ms had moved all workers of a light satellite to another of the allocator's four arenas, so I now move
the links. That cause is a guess: the run was also disturbed by steal.

## More workers

| Load | 1 worker | 4 | 8 |
|---|--:|--:|--:|
| 32 light satellites side by side, operations per core-second | 3,181 | 2,852 | 2,597 |
| Their calls; tasks, for each operation | 0.18; 0.51 | 0.32; 0.78 | 0.38; 0.91 |
| `busiest_satellite.toml` on a quiet 32-core machine, operations per core-second | | 7,143 | 6,389 |
| Its local send p50; p99, ms | | 72; 318 | 73; 415 |

**I expected eight workers to cure the busiest satellite.** They cost 11% and were no faster, so the default stays 4. Its median is the
path with two commits, which most of its sends take. Its tail is not explained. The log's thread was late by 115 ms at the p99, during a
sweep of checkpoints. The workers' lateness had a p99 of 7-11 ms, but it has one sample a turn, so a few long turns do not show there.

**Light satellites still pay for their workers.** The difference between 1 and 8 is flat: no function has more than 5% of it. Two thirds
are further turns of cores, each for a heartbeat or a call, and each with a cold cache.

| Option | Verdict |
|---|---|
| Prefetch a core's fixed parts at the start of its turn | Built and dropped. The prefetch took 0.4% of the profile, and the functions that it was to help fell by about as much. |
| Fewer workers in sparse regions | The light fleet of a benchmark has the same geography as the peak, so its dense regions would pay all the same. |
| Each satellite maps fixed partitions to as many cores as it needs | It is the only design that removes the cost. Lease grants, confirmations and health are kept for each pair of engines, which would no longer be one to one. Not built. |

## Memory sampling and lateness histograms

They were suspected of a loss of 5% on a light fleet. In the profile of 32 light satellites, the allocator's wrapper and its tags take 0.45%,
and the histograms 0.3%. On a quiet machine, the kernel's time for all status requests, which include the scan of resident pages, is 0.6%.
So they explain at most 1.4 points, and they stay.
