# Archive batches that a recovery lost kept their text for good

**Found by** a model reading the code.

**Symptom.** After `zimra recover`, the holders kept messages and posts that the cell no longer knew. Nobody could read them or delete them, not even by deleting the account.

**Cause.** A holder emptied only the manifests of such batches, and only when the partition archived again.

**Fix.** It empties their chunks too, and purges. A recovered cell sends each partition a batch at once, an empty one if necessary.

The first version wrote tombstones. The newest chunk of a number wins, so after a second recovery they would have hidden the valid records of an older batch.

**Cost.** A second recovery from a replica that still has those batches finds them erased ([archive-followed-an-abandoned-recovery.md](archive-followed-an-abandoned-recovery.md)).

**Partitions that were lost whole** kept their text after that fix, because the cell did not know them. The skipped account indexes span about 31 partitions, and sending each a
batch would make the cell audit them for good. So the recovery records them as unknown, and the cell asks their holders until all three have answered. Only one that a holder has gets the batch.

**Batches that 0.4.0 had abandoned** have manifests that no longer name their chunks, so a holder scans a recovered cell's partition for them. A cell that 0.4.0 recovered twice may still read
such chunks. The scan therefore empties only those of batches that the current version does not descend from. `text_of_a_batch_abandoned_by_0_4_0_leaves_the_holders` failed without it.

**Tests.** `text_of_batches_that_a_recovery_lost_leaves_the_holders` and `text_of_a_partition_that_a_recovery_lost_whole_leaves_the_holders` failed without their fixes.
