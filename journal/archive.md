# The archive

## Problem

One peak hour adds 324 GB, and a cell is copied every 80 s, so history has to leave the cell. The design
fixed the outline: three holders, trimming after two, contiguous versions. Open were the unit of versioning,
how repair works when a lease lasts 10 to 80 s, and how 16,000 mostly small cells avoid a connection and a
sync for every few records. Figures marked as estimates were not measured.

## Partitions

| Option | Consequence (estimates) |
|---|---|
| One shard for each cell | The largest cell is 13 times the mean shard. |
| A fixed number for each cell | Multiplies the connections of every small cell. |
| **By ranges of the dense account index** | A small cell has one partition and the largest has 17. Nothing ever moves. |

With independent shards, archiving every cell once a lease would open about 49,000 TLS connections in 80 s.
Two things reduce that. A batch waits until it is worth 256 bytes for each account, or ten minutes. And the
first partitions of 49 neighbouring cells share a shard and a time slot. The slot comes from the wall clock,
because a timer would be lost at each handoff before it fired.

## Repair

| Option | Consequence |
|---|---|
| The cell's holder copies the partition | It outlasts a lease, and a holder that missed one batch gets everything again. |
| Merkle trees | A second structure to maintain, and a second write path. |
| **Each holder keeps its batches' manifests, and a stale one replays them** | Costs what is missing, through the ordinary write path, and the version is the progress marker. |

A replayed batch is rebuilt from current records, so erased text is not copied. The first version failed a
whole reply when any of its batches was damaged. Three holders with one bad record each would then never
have recovered, so a reply now ends before the first damaged batch, and a holder serves intact batches even
while it is itself under repair.

Versions are `max(previous + 1, wall clock)`. With plain counters, a cell that lost state in a forced
recovery would reuse a version, and the holders would acknowledge the new batch as a duplicate. That was
right, but its first test found another bug; see forced-recovery.md.

## Deduplication

A stream keeps 8 bytes for each sender: the millisecond of its highest archived key and a 15-bit hash. One
watermark for the whole stream would be smaller, but a message queued offline, or one member's fast clock,
would then send other members' writes to the archive.

- The design has the proposal carry the archive boundary that it checked. In a hot stream that boundary can
  move during every lookup, and the write would starve. The lookup therefore covers the tail too, and the
  proposal carries the last sequence number.
- A lost record shows as a gap, but a lost index entry looks like an unused key. So two holders must say
  that a key is absent. With one, the disk fault test fails.

The tests also fail if a stale holder may answer, or if one acknowledgement trims. Removing the check for
an erasure that is trimmed during a read broke no test, so one was added.

## The store

One throwaway program on the shared machine at a load average of 55 to 88, one run for each column: a
million records of 112 bytes with their index entries, in 250 synced batches.

| | fjall's default filters | Partitioned filters and indexes |
|---|---|---|
| Write all | 15.6 s | 8.5 s |
| Scan 50 consecutive records | 94 us | 49 us |
| Get the same 50 one by one | 5,309 us | 196 us |
| Private memory after the writes | 115 MB | 80 MB |

I had shrunk the block cache to 4 MiB for idle satellites, and a point read took 106 us. The likely cause is
that a table's whole filter no longer fitted, and was read again for each key; partitioning it fixed that.
The first two rows may differ by load alone. Opening an empty store costs one thread and under 140 KB. Memory
after a burst is far above the 4 MiB memtable; I did not separate queued memtables from the allocator's
retained pages.

Flipping one bit in a random file of a store, 400 times: 183 no effect, 209 reported as corruption, 3 rolled
back to an earlier batch, no wrong value and no crash. The other 5 gave errors that I had classed as
temporary (another format version, `EINVAL`), which would have disabled the holder for good. They now count
as corruption.

Trimming a batch of 4,096 records occupied the worker for 8.0 ms at the median and 14.2 ms at p99. At 2,048
it is 3.5 and 6.8 ms, so that is the limit.

## The cost of a query

A query cost about 200 us in a fleet, and the suspect was its range scan. A profile of a real cluster was flat: a satellite answers a few queries a second,
so every structure that one touches is cold, and the cost follows their number. Repeating one query, as the first measurement above did, hides that.

A throwaway test filled several stores with the 70,000 chunks of a real one, and queried them in turn, writing 4 MB of memory before each query. These are medians of the
thread's CPU time in us, for three rounds of 400 queries at a load average above 100. Each store had two runs in level 0 and one below.

| | Rounds |
|---|---|
| Before: two reads of the partition's version, and a scan | 147, 106, 115 |
| The version cached | 105, 72, 80 |
| The two upper levels' filters and indexes in memory, and a block cache of 256 KiB for 1 MiB | 120, 89, 97 |
| **Both** | 90, 58, 66 |
| Both, with one point lookup for the scan (not built) | 48, 31, 33 |

The version is cached inside one opening of the store, not in the holder, because a reopened store may have an earlier state.

The scan stays. A point lookup finds one chunk, and a page of a slow conversation has a chunk for nearly every message. Merging a window's chunks at write
time would cost a lookup for each stream of each batch on three holders, up to 135,000 a second where the fleet has 6,200 queries. Trying the lookup first would
win only on preloaded history, whose conversations are one batch each, and could miss the newer of two overlapping chunks after a forced recovery.
Data blocks of 2 KiB changed nothing.

fjall kept two memtables of 768 KiB. The store now has one of twice the size, which cut the bytes written for 24 MB of entries from 154 to 107 MB.

## Not solved

- A conversation's header stays in its cell for ever. Those of old reply lists now leave (bounded-state.md).
- A satellite that never returns leaves its shards at two copies.
- An audit verifies 64 KiB or one batch, and its cursor restarts with the process. That covers a small
  partition, but a large one is in effect verified only by reads.
