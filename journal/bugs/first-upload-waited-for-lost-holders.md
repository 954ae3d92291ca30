# A partition's first upload waited for lost holders

ops-4. Found by a model tester of the operators' commands.

**Symptom.** After two first holders of an archive shard were retired, the first upload of each new or quiet cell stalled for up to 17 s. By reading, it took 10 minutes if they were lost and not retired.

**Cause.** Every partition starts on its shard's first holders. Only healing replaced them, and that begins after the first batch.

**Fix.** Before its first file, a partition probes its holders. If those that answer are no quorum, it replaces the others at once, because nothing has to be copied (`archive/first_holders.rs`).
After a forced recovery, a silent holder may have batches that the cell has lost, so only retired ones are replaced that way.

**Cost.** One more round trip for the first upload of a partition.

**Rejected.** The same before the first batch. No user waits for that, and every short outage of two holders then moved partitions.

**Test.** `first_file_of_a_partition_does_not_wait_for_lost_holders`.
