# A time limit for deleted text

## Problem

A deleted text stayed on about a dozen disks with no limit: in garbage segments that a tombstone kept alive on former
replicas, in the log and checkpoint of a cell that nobody wrote to again, in fjall's journal, in overwritten values of its tables, and in
`archive.corrupt`. Every one of these is reclaimed only under pressure for space, which an idle satellite never has.

## The log

The options were compared by reasoning.

| Option | Why not |
|---|---|
| A key for each record, destroyed on deletion | The keys need the same treatment, and every send pays for it. |
| The state machine reports a deletion, and its replica checkpoints | A former replica never sees the deletion. |
| Checkpoint everything every half day | Steady work for idle satellites. Each checkpoint is also garbage for the next round. |
| Two rounds after the last unrequested write | A deletion that arrives during the second checkpoint looks like part of it. |
| **A timer that only commands and new garbage start** | Exact, but the log must ask replication which records hold commands. |

When the timer expires, the log seals its segment and asks every group in the sealed ones for a checkpoint, through the mechanism that frees
space. What these checkpoints discard lies in the sealed segments, so they start no further round. An entry that is still uncommitted is
written again inside the checkpoint, which starts the timer, as it must. I first tested the position of the truncation's mark, but a checkpoint
that straddles the seal leaves garbage after it; the test is now the segment of the last discarded record.

## The archive

A batch with erasures first syncs a marker file, and half the limit later the store flushes its journal and rewrites all tables.

That costs the whole store twice a day, and as much free space. Rewriting only the affected tables would be better for a store with
few deletions, but `lsm-tree` does not export the types that a custom compaction needs. Under real traffic I expect little gain from it, because
keys are ordered by stream and not by time, so deletions spread over all tables. For stores of terabytes the right design is to keep texts in
append-only files outside the tree, and to overwrite an erased one in place. I did not build that.

## Clocks

The deadline is monotonic. Alone, that would let a satellite that restarts twice a day never purge. So at start-up the age of the oldest
segment or marker shortens the interval, and a time in the future counts as expired. No reading of the wall clock can lengthen it.

## Tests

Two tests run a real cluster with a limit of 4 s, and search every file of its data directory for the text: one with idle cells, which must
then stop writing, and one with handoffs and archived records. With the timers disabled, both still found the text after 60 s.
