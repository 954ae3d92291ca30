# Huge pages for busy satellites only

[allocator-overhead.md](allocator-overhead.md) later reduced the reserve, and [memory-of-light-satellites.md](memory-of-light-satellites.md) limited it to busy processes.

## Problem

A busy worker's profile is flat: hundreds of functions each wait for one or two cache misses. In a virtual machine a
miss also walks two page tables. A chain of dependent loads, on the shared 32-core machine:

| Working set, MB | 2 | 8 | 32 | 128 | 512 |
|---|--:|--:|--:|--:|--:|
| 4 KiB pages, ns a load | 164 | 180 | 314 | 491 | 558 |
| 2 MiB pages | 161 | 165 | 183 | 219 | 299 |

Earlier tries of `thp:always` ([send-path.md](send-path.md), [peak-batching.md](peak-batching.md)) showed no gain,
probably because their heaps were small or still growing. The first access to new memory costs 2.7 us for each 4 KiB
with small pages, but 15.7 us within a huge page, which is 8 ms for one fault.

## Options

The figures are CPU time for an operation of the peak mix, over all replicas, in the harness of
[busy-worker.md](busy-worker.md). Each pair shared one core at the same time, and the values are successive intervals.

| Option | Without, us | With, us | Verdict |
|---|---|---|---|
| `thp:always` | 48.6, 45.1 | 34.4, 35.6 | Fastest, but turns of 10-77 ms while the heap grows, and 2 MiB granularity on 1,400 idle satellites |
| A thread keeps 16 MiB of mapped huge pages free in each arena above 32 MiB | 33.3, 33.2, 29.3; 36.3, 39.0 | 31.3, 30.7, 25.5; 31.0, 35.9 | Chosen |
| `MADV_COLLAPSE` afterwards | | | Not built: 19 us for each 4 KiB, on top of the small page's fault |
| `metadata_thp` | | | About 1%, within the noise |

The first row was measured before the prefetching across cells, which removed some of the same misses, so the two
gains cannot be compared. Whole runs of the later code, the import and the new thread included, took 49.9 and 40.6 s
without the reserve, 45.5 and 37.4 s with it, and 34.9 s with `thp:always`.

## Costs

- The faults move to another thread, but do not get cheaper. That thread uses 0.12-0.13 of the 2.5-3.1 cores that
  serve 30,000 operations a second, mostly while a new replica loads a checkpoint.
- A workload that only appends, such as the sends of `zimra-bench compare`, pays for pages that it never reads again:
  17% of one profile.
- The reserve relies on jemalloc preferring its free extents to new ones. If that changed, only speed would suffer.
- The kernel refills freed huge pages; [bounded-state.md](bounded-state.md) has the remedy.
