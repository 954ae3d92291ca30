# The archive filled its disk, unnoticed, and was then unreadable

storage-6, K24. Found by a model tester of storage; the wait at start-up was a known limit.

**Symptom.** Three holders wrote until 0 bytes were free, `zimra status` said healthy, and every read of history got 503. A satellite without free space did not start.

**Cause.** The store never measured the space. Only the log's thread did, and it never woke on a satellite without replicas. Opening a log always wrote its last batch again, because that batch's sync might have failed.

**Fix.** The store refuses batches below the reserve. A status request measures the space, and an idle log does so every 10 s. After each sync a log writes the batch's
segment and checksum to a marker file, in place and without a sync. A batch that the marker names is not written again.

The first version also counted the batch's own size against the reserve. Holders then stopped at 128.5 MiB, where no disk counts as full. Hiding the last batch
on a full disk was not chosen: three holders that fill together would all hide an acknowledged batch.

Start-up still waits for space, and the store is still unavailable, if the disk has no free block and the marker does not name the last batch: after a crash between
the write and the marker, or with files of 0.4.0. Nothing then shows that the batch is durable.

**Cost.** One `statvfs` for each archive batch, one 12-byte buffered write for each sync, and one wake-up of an idle satellite every 10 s.

**Tests.** `full_store_refuses_writes_and_opens_for_reads_without_writing` and `start_up_after_a_synced_batch_needs_no_free_space` fail without the fix.

**Open.** `start_up_after_a_crash_during_a_batch_needs_no_free_space` is expected to fail. Without a free block, the unconfirmed batch can only be trusted, dropped or
rewritten in place. The first loses it if its sync had failed, the second if it had succeeded, and the third if the power fails meanwhile ([failed-syncs.md](../failed-syncs.md)). Only a preallocated
file of the largest batch's size on every satellite would avoid the wait. It was not built, because the log's next write would wait anyway.
