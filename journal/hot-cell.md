# The client's side of a satellite, and the reads of a hot cell

## Problem

Sockets and TLS took 33 of 106 us an operation on the busiest satellite, and tasks 20. The largest cell refused requests from 2.5 times its
peak, on one saturated worker. The plan was to move its reads to other threads.

The figures are shares of profiles, from single runs of builds without LTO on a machine with a load average of 40-80. There a cache miss
costs about twice as much as on a quiet one, so they overstate the gains of prefetching.

## Where a hot worker's time goes

| Applying commands | Handlers of writes and history pages | Feed loads, with admission | Event streams | Outbox and replication | The rest |
|--:|--:|--:|--:|--:|--:|
| 25% | 24% | 18% | 14% | 7% | 12% |

**Feed loads are 82% of the operations, and under a fifth of the worker's time.** I had expected half. Token checks are 1.5%, and requests
were already decoded and encoded on other threads. So moving every read away would give 1.2 times the capacity, and the rest is writes.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| The worker only locates a page's posts. The thread that encrypts the page copies them from the cache's sealed segments. | About 4% of the hot worker. With batched pages only, 10% of the satellite's time leaves the worker, and the total is unchanged. | A page in flight keeps evicted segments in memory. |
| A feed load's account is prefetched when it is answered, and not also when it arrives | The first prefetch fell from 2.7% of the worker to 0.8% | None |
| An executor that prefetches woken tasks replaces `LocalPool` and `Abortable` | The `futures` crates fell from 9.4% to 4.9% of the worker. Part of that moved into the tasks: side by side, both builds used 1.7 cores. | 150 lines of our own |
| Events wait for the next reply of a connection that has an unanswered request | Not measured alone. An operation causes 0.4 frames of events. | Up to 25 ms of delivery time, on busy terminals only |
| A single TLS record is written by `send` instead of `writev` | The file layer took 2% of a medium satellite | None |
| Only pages are written early in a long turn | Not measured | None |
| A worker can use the idle workers' shares of the post cache | A hot cell has 896 MiB instead of 256 | An eighth of the cache stays free. |
| A terminal sets `TCP_QUICKACK` only after 40 ms without a write | The call took 3.3% of a generator, and a busy gateway no longer makes it | None |

Only the newest segment of the cache changes, so the worker copies the bodies that are in it. They are the ones that are still in the processor's cache.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Helper threads select and locate a batch of pages while the worker waits | 8% of the worker | The worker would wait for every helper that is preempted, and the core would need threads. |
| A snapshot of the cell for readers | 18% | Each turn's writes would copy the tables' pages again. |
| A concurrent index of the cache | 4% | A miss would need a way back to the worker. |
| Our own TLS record layer, in place | 4% of a satellite, 6% of a generator | Hand-written security code, with key updates and alerts. It was [built later](tls-records.md). |
| Events always wait | Few more packets | It delays the messages of idle terminals. |

## What is left

A request on its own connection costs a `recv` and a `send`, of which TCP and the loopback's delivery are 17% of a medium satellite. A batched page
has 20 index entries and 80 lines of bodies to load: selecting takes 13% of the satellite's time, locating 12%, copying 10%, encryption 7%, and the kernel 20%.
In one run of `zimra-bench compare`, pages cost 2.1 times less than Valkey's unbatched, and **1.5 times** less in batches of 16.
