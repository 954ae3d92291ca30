# What a commit and an account cost on disk

## Problem

In a fleet of 0.3.0, the log thread took 11.9 of 106 us an operation, and two-thirds of `fdatasync`'s CPU time wrote inode metadata.
One machine's disk was 95% busy at 5,000 flushes and 135 MB a second. An account took 19 KB of disk, against a target of 8 KB.

**Neither target was met.** The archive's share fell by more than half, the padding that makes the log safe added to the log's, and none of
five changes to the log was worth its cost. Commit `dea9d2f` has them all behind `X_LOG`.

## Method

The machine had a load average of 60 to 290, and every cluster run had thousands of `overloaded` errors, with 0.3.0 too. So variants ran at the
same time, once each, and only counts and large differences mean anything. A run is `peak.toml` on 32 satellites with 40,000 accounts in
160 cells, 450 writes a second and few feed loads. Run A has leases of 80 s for 400 s, and run B leases of 20 s for 200 s. Bytes, waits and CPU
time are those of the `wal` threads in `/proc`.

## The roofline of a commit

A commit needs one write and one flush: two requests, and its payload rounded up to a block. These are the requests, flushes and KB for a commit of
8 KB, from the counters of a loop device, over 256 commits 6 ms apart.

| Method | ext4 without a journal, as on the test machines | ext4 with a journal |
|---|---|---|
| Append | 3.01, 1.00, 12.0 | 3.00, 2.00, 32.1 |
| `fallocate`, then write | 3.02, 1.00, 12.0 | 3.01, 2.01, 20.1 |
| Zeros ahead (kept) | 3.01, 1.00, 20.0 | 2.07, 1.06, 17.5 |
| Overwrite | 3.02, 1.00, 12.0 | 2.02, 1.01, 8.1 |
| Overwrite with `RWF_DSYNC` | 3.03, 1.00, 12.0 | 2.02, 1.01, 8.1 |

I had assumed that the inode is written because the file grows. It is not: without a journal, even a pure overwrite writes it, presumably for
its modification time. So no preallocation helps there, and with a journal the log already is within 4% of the least number of requests.
I expected `lazytime` to remove the third request, and it did not (3.03).

## Changes to the log

| Variant | Run | CPU time a sync, us | KB written a second | MB on disk at the end |
|---|---|--:|--:|--:|
| As it is | B | 265 | 8,961 | 316 |
| Flush through another file | B | 233 | 9,170 | 326 |
| Recycle one segment | B | 265 | 8,495 | 460 |
| Earlier checkpoints, of groups that pin a segment twice their size | B | 274 | 9,686 | 313 |
| Flush through another file | A | 237 | 4,944 | 350 |
| Recycle one segment | A | 276 | 4,548 | 422 |
| Append without zeros | A | 348 | 2,854 | 332 |
| Segments of half the size, and a space limit of twice the retained bytes | A | 280 | 5,317 | 337 |

In run A every variant also had the earlier checkpoints. Its unchanged log failed to start with the others, so the first of its rows, whose files are the same, stands in for it.

- **Flushing through another file** is the only way that I found to avoid the inode. After a direct overwrite, `fdatasync` of any clean file on
  the device flushes its cache. That takes the waits of a sync from 3.8 to 2.9, and 12-15% of the thread's CPU time, or about 1.6 us an operation.
  I rejected it. Nothing promises that syncing a clean file flushes anything, and if a kernel stops doing so, acknowledged writes are lost with no error.
  A file system with a journal gives the same saving safely.
- **Recycling** saved 5-8% of the bytes and took 21-46% more space. A log grows while its satellite gains cells and shrinks afterwards, so the spare
  file is rarely there when it is needed. [The first design](write-ahead-log.md) had guessed that.
- **Appending** saves 42% of the bytes, but costs a quarter more CPU time here, and a second flush with a journal. It is the right choice only on
  this file system, and only if bandwidth is the limit.
- **Earlier checkpoints and smaller segments** came from my guess that tombstones pin most garbage. They saved 1-4% of the space, and wrote 8% more.
- `RWF_DSYNC` changes no count here. On a disk with forced unit access it should make a commit one request, but I had none to measure.

What remains is the number of syncs, which the commit rounds decide.

## Where an account's bytes are

KB for each account at the end of run A, with all copies.

| Part | 0.3.0 | Now | Floor |
|---|--:|--:|---|
| The archive's journal | 6.0 | 0.2 | 0 |
| The archive's tables | 6.1 | 5.5 | The preloaded history, three times: one store's tables took 23.6 MB for 23.8 MB of entries |
| Retained log records | 3.1 | 5.2 | Three checkpoints, which conversation previews raised from 0.85 to 1.46 KB |
| Padding, garbage and zeros in the log | 0.8 | 3.6 | 0 |
| Total | 15.9 | 14.5 | about 9.9 |

- fjall kept every batch in its journal until that reached 64 MB, which few satellites ever do, and so stored the archive twice.
  [The store's own journal](failed-syncs.md) is emptied at every flush.
- Directly after the preload the retained records are 10-13 KB an account. In a run with 9,218 cells, nine-tenths of them were the import's commands, which stay until the
  first three replicas have retired. A figure for disk use should be taken after four leases, and that of 19 KB was not.
- Padding each batch to 4 KiB was four-fifths of the fourth row in the run with 9,218 cells, the only one whose files I parsed. It also nearly doubles what the log writes, together with the larger
  checkpoints: 2,571 to about 4,900 KB a second. Blocks of 512 bytes would undo that, but this disk's physical sectors are 4 KiB.
- LZ4 on every level made the tables 8% smaller, and a query 3-10% slower. The benchmark's text is random.

With three copies of this history and these checkpoints, 8 KB is below the floor.

## Padding: space or checkpoints

The runs above counted padding as garbage, which caused [far too many checkpoints](failed-syncs.md#padding). Three builds then ran together for 90 s,
with the same accounts in 9,218 cells. That makes 2,000 syncs a second of about 1 KB, twelve times the fleet's syncs for each account, so it is padding's worst case.

| | 0.3.0 | Padding is garbage | Padding counts beyond eight times the limit (kept) |
|---|--:|--:|--:|
| Requests for a checkpoint | 6,763 | 59,543 | 12,801 |
| Payload written, MB | 127 | 282 | 186 |
| Written with padding and zeros, MB a second | 10.8 | 19.9 | 18.4 |
| The log thread's CPU time, ms a second | 235 | 255 | 251 |
| Log on disk at the end, MB | 383 | 878 | 1,177, and growing |
| Archive on disk, MB | 405 | 192 | 195 |
| Archive threads' CPU time for each query, batches included, us | 182 | 175 | 141 |
| Promises | kept | two late writes | kept |

So a cluster with small batches now takes more disk than 0.3.0 did, not less. I chose CPU time over space. The way to have both is to write the
last, partial block to two positions in turn, which overwrites only a superseded copy. I did not build it.
