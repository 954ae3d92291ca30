# One write-ahead log per satellite, with checkpoints inside it

Later changes are in [failed-syncs.md](failed-syncs.md), [deleted-text.md](deleted-text.md), [disk-cost.md](disk-cost.md) and [unpadded-log.md](unpadded-log.md).

## Problem

A satellite carries up to a few thousand replicas, each for about four minutes, and every
acknowledgement waits for a sync. The test machine does at most 35,000 `fdatasync` calls a second,
and 1,584 satellites share its 80 GB disk. So syncs must be shared between
groups and workers, and a satellite that has left a city must give its space back.

## Checkpoints are log records

The first design had a checkpoint file per replica beside the log. I did not build it; this comparison
is reasoning, not measurement.

| | Checkpoint files | Chunks as log records (chosen) |
|---|---|---|
| Installing a replica | write, sync, rename, sync the directory, then record it in the log | append, in syncs that happen anyway |
| A crash in between | each step leaves a state that start-up must recognize | the log is a prefix, so the truncation is there or not |
| Retiring a replica | one unlink | one small record |
| Cost | | a long-lived group pins old segments, and must be written again |

The cost is small here, because cells leave in the order in which they came. Only directory shards and
tombstones stay.

## How to write

A C loop wrote and synced one file, 600 times (100 times for the largest size), three runs each, on
ext4 without a journal at a load average of 6. Values are the thread's CPU time per sync, in µs.

| Method | 600 B | 16 KB | 256 KiB | Wall time at 600 B |
|---|---|---|---|---|
| Append | 80 / 77 / 80 | 109 / 127 / 154 | 144 / 131 / 136 | 271-292 |
| `fallocate`, then write | 54 / 81 / 69 | 135 / 123 / 119 | 112 / 166 / 160 | 208-242 |
| Overwrite | 55 / 45 / 54 | 55 / 75 / 81 | 94 / 87 / 112 | 160-180 |
| Overwrite with `O_DIRECT` (chosen) | 49 / 55 / 44 | 65 / 72 / 67 | 58 / 62 / 78 | 157-181 |
| The same with `O_DSYNC` for `fdatasync` | 43 / 44 / 39 | 66 / 69 / 55 | 51 / 67 / 70 | 154-170 |

`fallocate` gains nothing once each write reaches a new block. `O_DIRECT` gains only on large batches,
but also keeps data that is never read again out of the page cache. `O_DSYNC` saves about 7 µs on small
batches. I kept the separate sync, because a write that finds no space may be repeated and a failed
sync may not, and one call would not say which failed.

The plan was to recycle segments to get overwrites. I dropped that before building it: a satellite's
log grows for minutes and then shrinks for minutes, so no spare file exists when one is needed, and
spare files on 1,584 satellites are the space that we cannot afford. Instead a small write that reaches
the end of the file extends it by 128 KiB of zeros. With the 370-byte batches of a `dev` run, about one
sync in 350 extends the file. Writes above 32 KiB simply append.

## Deleted segments can turn damage into a hole

"Stop at the first bad checksum" is not enough. Let segment 1 hold a group's checkpoint, and segment 2
its later entries, a new checkpoint and the truncation. Segment 1 is deleted. If a bit then flips in the
new checkpoint, replay returns the entries without any checkpoint: a state that never existed.

So each record stores its index within its group, and replay leaves out a group whose beginning is
missing. `tests/wal/damage.rs` has this case, and checks 40 randomly damaged logs against a model. For
the same reason segments are deleted only from the old end, with a directory sync after each.

## Asking groups to checkpoint

The first version asked four groups at a time, from any sealed segment. One ten-minute run of the `full`
profile made 174,000 requests for 133,000 handoffs. I believe, but did not check, that most were for
tombstones. It now asks only the groups in the oldest segment, up to 4 MiB at once. I did not measure the
gain. At the end of that run the logs held 1.70 GB, of which 1.09 GB was live.

## A minimum interval between syncs did not pay

Commit `0cb4b79` (`X_WAL=3000`) spaces the syncs of a busy log by 3 ms. The method is in
[runtime-threads.md](runtime-threads.md).

| | Thousand syncs a second | Cores | Local send p50, ms |
|---|---|---|---|
| Sync at once (kept) | 5.1 / 4.7 / 3.9 | 3.00 / 3.39 / 2.68 | 34.2 / 28.9 / 89.6 |
| 3 ms interval | 3.9 / 4.0 / 3.4 | 2.88 / 3.36 / 2.68 | 36.3 / 30.4 / 94.1 |

That is 13-24% fewer syncs and 0-4% less CPU, for 1.5-4.5 ms on each send. Try it again when the
machine's sync rate is the limit.

## A disk that is really full

I ran a `dev` cluster on a 400 MB tmpfs and filled it. All 32 satellites reported the full disk, posts
got 503, and no process exited. Two seconds after the space was freed, posts succeeded, and the feed held
all five acknowledged ones.
