# The time of a benchmark outside its measurement

## Problem

With 200,000 accounts on 12 cores, the load of `peak.toml` began after 71 s: 3 s to start, 29 s to import and 38 s
waiting for the archive. All figures are from a machine shared with builds, and are single runs unless stated.

| Case | Version 0.1.0 | Now |
|---|--:|--:|
| 7,500 accounts in 16 cells, 4 cores, three runs: until the load starts | 27-33 s | 2 s |
| 80,000 accounts in 11,757 cells, 8 cores: the same | 54 s | 25 s |
| 100,000 accounts, mostly in 100 cells, 4 cores: the same | 72 s | 46 s |
| The benchmark's peak memory in that case | 581 MB | 339 MB |
| `check` of 587,000 operations in one file, 4 cores, three runs | 2.8-4.0 s | 2.0-2.5 s |

## Changes

- **Archiving on request.** A cell is inspected every 15 s, by 8 tasks per worker, and the benchmark polled until
  the counters had been still for 15 s. It now asks each cell to archive its due records after its import, and
  waits for the answer. Together with importing 128 cells per core at once, that took a small run from 22 s to
  3 s. It accounts for nearly all of the gain in the table.
- **The checker uses all cores.** Reads can add entries to the index of writes, which made the check sequential.
  But only an unacknowledged write, a group change or a violation does that. Accounts without one are now checked
  first, concurrently, which is one of the orders that were already allowed. Files are read concurrently too; the
  table's single file does not show that. Both checkers counted 79,032 violations in that history, which is from
  a collapsed run. The partitioned checker of distributed runs would have needed no new code, but omits one check.
- **Samples are analysed, and the satellites' directories deleted, on all cores.** The two took about 8 s of one
  76 s run. Their gains were not measured.
- **The inverse follow graph** takes about 3 bytes a count instead of 16 (computed), and is no longer decoded on one
  thread. **A cell's batches are no longer separate tasks**: by my reading, one could overtake its predecessor, and
  every later batch then failed once. The window is 2 MB per worker instead of 1 MB. At 100,000 accounts these and
  cheaper hashing of the random streams **saved no CPU time** (14.1 s before, 14.2 s after). Millions were not tried.

## What is left

I had guessed that the import of many small cells waits for round trips. It is bound by CPU time: about 12 ms for
each cell of seven accounts, 90% of it in the satellites, in a flat profile of wake-ups, syncs and handshakes. In
large cells an account costs about 0.5 ms: 220 us in three replicas, 125 us in the benchmark and 120 us in
three archives. Writing checkpoints and archives directly would be faster, but would bypass the state machine.

**Scale 0.1 does not fit 50 GB of disk.** After importing 100,000 and 200,000 accounts, the logs held 1.2 and 1.8 GB
and the archives 1.0 and 1.7 GB. Extrapolated to 4 million accounts that is 47-69 GB, and 300 s of history add 11 GB.
A small cell keeps its import in the log until it moves, and the archive's journal holds a second copy of its
records.
