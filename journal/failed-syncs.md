# Failed syncs, unreadable files, and the archive's own journal

## Problem

A review of 0.3.0 reproduced four faults, and found two more by reading.

| Fault | Cause |
|---|---|
| After a failed `fdatasync` the archive acknowledged the resent batch. | Linux marks the pages clean after a failed write-back. The store reopened, read the batch from the page cache, and took the resend for a duplicate. |
| One flipped bit restored an erased text. | The checksum of a fjall journal batch omits its sequence number, which decides which value of a key wins. |
| Corruption met by a compaction started no repair. | fjall reports only `Poisoned`, as it does for a full disk. |
| `EIO` ended every start, or was temporary for ever. | It was not classed as damage. |
| The log rewrote its last, partial block. | The same leading bytes are safe only if a torn write leaves each sector old or new. |
| The parent of `archive/` was not synced. | fjall creates the directory and syncs only that. |

The log had the first fault too. It exits after a failed sync, but the next process read the batch, synced the
file successfully, and let the replica acknowledge its entries.

## The last batch

Batches are synced one at a time, so only the last one can be unconfirmed. These options were compared by reasoning.

| Option | Why not |
|---|---|
| Read with `O_DIRECT`, or drop the page cache first | The device's volatile cache can hide a failed flush in the same way. |
| Record the failure in a marker file | It needs a successful write just after a failed one, and a kill in between loses it. |
| Discard the last batch at every start | After a power loss of all replicas, that loses an acknowledged write. |
| Write it again in place | It rewrites synced sectors in the usual case, where the sync had succeeded. |
| **Write it again to a new segment** | Costs one file and two syncs at start-up, and start-up now needs free space. |

A segment's header already named the checksum that it follows. Letting that be any batch of the previous segment made
"supersede" free, and the archive uses the same rule to continue after a failed sync without reopening.

My first design missed a case. If the copied batch was the only one of its segment, and that segment later loses its
cached content, recovery takes it for damage and discards all newer segments, acknowledged ones included. Such a segment is
therefore deleted before start-up ends.

## Padding

Each batch now ends on a multiple of 4,096 bytes. The test disk reports 512-byte logical and 4,096-byte physical sectors, and the
physical one is what a power loss can garble. Alternating the partial block between two positions would keep the log
dense, but needs a second write or a second copy whenever a batch crosses a block, which the average batch of a busy log does.

An idle satellite probes its disk once a second. Padded, that would have filled a segment every four minutes and caused checkpoints for
ever. A probe now writes a block of zeros at the end and does not advance.

I first counted padding as garbage, and that was wrong. A log of small batches then reached its space limit every 256 syncs, and checkpointed all its
groups: one run of `busy_failover.toml` made 433,208 requests for a checkpoint, against 16,331 with 0.3.0. The limit now applies to unpadded bytes, as it did
before. The figures in [disk-cost.md](disk-cost.md) are from before this change.

The second version let the padded log reach eight times the limit, and that was wrong too. In a fleet nearly every log has small batches, so
every log grew toward 24 times its retained bytes: `peak.toml` at scale 0.02 filled a disk of 24 GB after five minutes. The frequent checkpoints had
come from nearly empty logs, so the allowance is now a fixed 7 MiB, which is the same for those and small for the others.

## Leaving fjall, and keeping its tables

| Option | Consequence |
|---|---|
| A counter key in every batch | It detects a raised sequence number, but not a lowered one in the middle. |
| Parse fjall's journal before each opening | It fixes the flipped bit only. `Poisoned` stays opaque, and the journal keeps deleted text until it reaches 64 MB. |
| fjall's ingestion, which bypasses the journal | A table and about six syncs for each batch, where the journal needs one. |
| **fjall's lower layer, `lsm-tree`, with the log's code as its journal** | One implementation of checksums and failed syncs. We run the flushes and compactions, and see their errors. |

The tables are the same files, so a migration only replays the old journals. It applies them in file order and uses the
sequence numbers for one comparison, with the highest of them, so that no single flipped bit changes the result.

Reading `lsm-tree` for relatives found one: it stores a checksum of its list of tables and never verifies it. That list holds
an offset for each table's sequence numbers. The store now verifies it, and the test that flips bits in the journal and that list fails without this.

`EIO` in a compaction may come from a read or a write, and both replace the store. A failed sync of the journal does not: the
batch is intact elsewhere, and wiping a store for it would turn a shared disk's hiccup into the loss of three copies.

## Tests

A cache that lies is emulated by taking the files before and after the failed write, and undoing exactly that difference after the
restart. A real `EIO` comes from a symbolic link to `/proc/self/mem`. Each fix was removed in turn, and its tests failed.
The sync of the parent directory has no test; `strace` shows it. 1,200 simulator seeds passed with the two new fault kinds.
