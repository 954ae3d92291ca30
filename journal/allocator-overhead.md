# What the allocator's memory was

## Problem

In a fleet of 800,000 accounts, 9.5 of the 23.3 GB above an empty cluster belonged to [no allocation](memory-by-part.md).

## Causes

jemalloc's page counts of all 1,584 satellites, in a run that other work had overloaded, showed 165 large arenas with 10.0 GB in use and **5.2 GB of free pages**. All other
arenas had 11.8 and 0.5. A large arena kept 64 MiB and half of its size, to avoid splitting [huge pages](huge-pages.md), and a reserve of 16 MiB. But the usual one has only 60 MB.

The rest is spread thinly. These are from a build with jemalloc's statistics, on clusters of 32 satellites:

| MB for a satellite | Allocated | Unused slots in slabs | Free pages | Threads' caches, within the allocated |
|---|--:|--:|--:|--:|
| Loaded, after the first change below | 55 | 8.4 | 6.6 | 1.8 |
| Light | 12.7 | 2.8 | 0.8 | 1.9 |

## Changes

The runs of each row shared the machine at the same time, once each.

| Change | Accounts | Allocator's part, MB | CPU time, cores | Verdict |
|---|--:|--:|--:|---|
| Free pages up to an eighth, returned once the excess has lasted a second; a reserve of a thirty-second. Measured with the smaller follower index. | 80,000 | 1,040 to 570 | 1.4, 1.4 | Kept |
| A thread caches half a slab of each size instead of two | 80,000 | 328 and 336 to 296 | 1.49 and 1.52, 1.51 | Kept |
| Free pages decay in 3 s instead of 10, with the previous row | 80,000 | 296 to 302 | 1.51, 1.52 | No gain |
| One arena instead of four | 10,000 | 141 to 122 | 1.0, 1.0 | Not kept: these runs cannot show its contention on a busy satellite |
| One arena, and a decay of 2 s | 10,000 | 122 to 110 | 1.0, 1.0 | Not kept: 2.5 times as many pages are purged |
| One arena, and caches of blocks up to 2 KiB, at least four each | 10,000 | 122 to 83 | 1.0, 1.0 | Not kept: every feed page would take a lock |

## Results, and other allocators

Four clusters of 80,000 accounts ran together, once. The last three have [smaller replicas](compact-replicas.md), and other work of the same hour. glibc and mimalloc had their default settings.

| | KB an account above an empty cluster | Allocator's part, MB | An empty satellite, MB | CPU time, cores |
|---|--:|--:|--:|--:|
| Before | 27.7 | 849 | 2.6 | 1.92 |
| jemalloc (kept) | 16.4 | 364 | 2.5 | 1.83 |
| glibc | 24.3 | 717 | 1.8 | 1.90 |
| mimalloc 2.0.9 | 22.3 | 870 | 4.6 | 1.82 |

The fleet gained less. With the first change, its allocator had 7.8 and 10.0 GB in two runs instead of 11, but other changes between them also added threads and connections.
What remains there is mostly a cost of each process, about 5 MB, which a larger population does not raise.

Not measured: what the earlier purges cost a busy satellite in split huge pages.
