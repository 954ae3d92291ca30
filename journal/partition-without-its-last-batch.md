# A partition that has lost every copy of a batch never archives again

**Open.** Found by a model tester of the core, on real processes (core5-6). It takes the loss of two archive holders while the third lags.

**Symptom.** After `zimra recover`, the partition's older history gives 503 too, a write whose key needs the archive gets 503, the tail grows until writes are refused, and the status stays unhealthy.

**Cause.** Every read and batch needs the cell's version of the partition, which no holder can reach.

**No fix was built.** Lowering the version is not enough. The cell does not know which records the lost batch had, and a holder takes a missing record for damage and discards its
copy. A fix must find each stream's last stored record, record the rest as a gap, and be an operator's decision, because a holder that is only down looks the same.

**Test.** `partition_archives_again_after_every_copy_of_a_batch_is_lost` is expected to fail.
