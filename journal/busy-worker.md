# A busy worker under the real mix

## Problem

`zimra-bench compare` gave 8 us for a page and 25 us for a send, yet one worker of version 0.1.0 collapsed under the
29,000 operations a second that are an eighth of the busiest satellite. At 40% of that load it needed 63 us an
operation: 16 in `writev`, 5 in `recv` and `epoll_wait`, 6 in TLS, and the rest spread thinly over everything.

The benchmark hides four things. Real requests arrive one to a packet. Their accounts are uniform, not Zipf, so every
access misses the cache. A commit round has about one command in each of dozens of cells, so prefetching within a cell
overlaps nothing. And checkpoints, archive batches and notices run in between.

## Method

All figures are from a 32-core virtual machine with a load average of 50 to 340 from other jobs. The same build varied
by up to 70% between 4 s intervals, so alternating runs could not resolve a gain of 10%. Two tools did:

- A throwaway harness ran the `NodeCore`s of all satellites in one process on virtual time, without sockets, TLS or
  disks: 175 cells, 462,500 accounts, 35,000 sessions. The old and the new build ran **at the same time on the same
  core**, so both met the same interference, and each reported its own CPU time.
- A temporary patch logged every turn over 7 ms with its run-queue wait, and the samples of `perf` were matched to
  those turns. A mean profile does not show a function that takes 1% of the time in one piece.

## Changes

| Commit | Change | Own gain |
|---|---|---|
| be778c6 | Requests of one turn share a timer entry | Up to 7% of the old profile; not timed alone |
| 8b800fd | During a checkpoint, a write copies one value instead of its page of 64 | Not timed alone; see below |
| 4fb21c7 | A connection frees its empty buffers, so the next one reuses warm memory | Not timed alone |
| af1113e | Prefetch across the cells of a round; flat outbox queues | Harness: 46.6, 45.7, 46.5 to 38.5, 38.7, 39.5 us |
| 30db0a9 | [Huge pages](huge-pages.md) | Harness: 6-15% |
| 948ac21 | A busy worker gets a thread for its writes to clients | Moves 0.35 core off the worker, and saves no CPU |
| c38bba2 | That thread also encrypts, and returns the buffers to the worker | With the next two: worker from 0.68-0.87 to about 0.65 core, one run each |
| cfa5648 | Fewer misses in reads, proposals and local notices | Harness: 28.1, 30.6 to 26.4, 29.1 us |
| ca17654 | Plan an archive batch in steps | Removes a turn of 15-25 ms each second in the largest cell |
| 12b66fc | Stop searching for an active follower once a post is cached | The search was 25% of the 300 longest turns; not timed alone |
| bb4bf46 | Widen a packed column without unpacking its rows | 1.01 to 0.55 us a feed, three times |

The largest cell's overload in mid-lease was most probably the checkpoint for its next replica. Posts reach random
feeds, so within a moment of the checkpoint's start every page of feeds was copied, with two allocations a feed. That
is an estimated 0.7 s, and retries then sustained the backlog. The cause was found by reading and was not reproduced
alone; no run since 8b800fd has had that overload.

All changes together, with those of [peak-batching.md](peak-batching.md), barely move `zimra-bench compare`, which has
none of these problems. Three alternating runs on 8 cores, in thousands of operations per core-second:

| | Version 0.1.0 | bb4bf46 |
|---|---|---|
| Send, unbatched | 17.9, 15.9, 16.8 | 19.3, 20.7, 21.3 |
| Send, batches of 16 | 39.3, 37.1, 37.5 | 31.9, 34.7, 42.6 |
| Page, unbatched | 48.5, 36.4, 33.3 | 40.1, 38.9, 40.8 |
| The same, in thousands a second on one worker | 49.7, 36.9, 34.3 | 80.7, 78.2, 80.9 |
| Page, batches of 16 | 160, 166, 126 | 160, 204, 133 |

An unbatched page is the bare socket's 18-20 us plus the 5-7 us of a batched page, which makes about 70%. An earlier run gave
46% with a bare socket of 13.6 us, so most of that difference is the machine's and not a gain.

## What failed or misled

- **The first writer thread cost the worker 0.065 core in the allocator.** The worker allocated ciphertext and the
  writer freed it, so neither thread's cache ever hit.
- **A handoff penalty of 28 ms was the measurement's.** While other cores are saturated, this kernel leaves a
  waking thread in a run queue beside idle cores, so the runs pinned their busiest threads. A new writer thread
  inherited its worker's single core for 2 s. With faster pinning the penalty was below zero.
- **Backlogs every 10 s were probably the load generator's poll** of all 1,584 satellites at once. It now spreads them.
- A larger thread cache in jemalloc gave no gain that could be resolved.

## What is left

In the largest cell, 32,600 operations a second take 3.1 cores: 0.73 on the holder's worker, 0.45 on its writer, 1.1 on
other workers, 0.33 in the archive, 0.16 in the logs and 0.13 for huge pages. The holder's two threads
spend about half of their time on one `recv` and one `writev` for each request, with their TLS. No function of Zimra's
own has more than 2% of the worker. The goal of 25-50 us an operation is met by the cores alone (21-46 us in the
harness, handoffs included), but not with the sockets.

The feed load's p99 has no single cause left. The worker's utilization varies from 50% to 100% between quarter seconds,
with the outbox's ticks, popular authors' posts and the machine's other load. [Terminal threads](terminal-threads.md)
later replaced the writer thread, and took the reading too.

Terminals that batch their requests would share the system calls. The client can do that, but the scenarios leave it
off, because it changes the workload.
