# A partition that had lost every copy of a batch never archived again

**Found by** a model tester of the core, on real processes (core5-6). It takes the loss of two archive holders while the third lags.

**Symptom.** After `zimra recover`, the partition's older history gave 503 too, a write whose key needed the archive got 503, the tail grew until writes were refused, and the status stayed unhealthy.

**Cause.** Every read and batch needs the cell's version of the partition, which no holder could reach.

**Fix.** `zimra recover` now checks the cell's archive. If all holders answer, none has the version and none can supply a further batch, the cell raises its version
over a range of unused ones. It asks the most recent holder where each stream ends, and fills the range with ordinary batches of tombstones. The last lost message or post
of each stream is also deleted in the cell, so that no conversation list keeps its text.

**Rejected.** Lowering the version makes a holder take each missing record for damage. Letting holders accept missing records would turn real damage into a wrong answer.
Gaps in the cell would need every membership span, unread count and pending erasure to handle them. The new versions keep an interrupted attempt, or a lost disk that is put back, from
having other content under the same version.

**Found on the way.** A list of replies skipped a lost link without counting it, and showed the next reply twice. An evicted reply list whose header is still in the tail has archived records too.

**Cost.** A lost record looks like a deleted one, with an unknown sender and the time of the recovery. Its idempotency key is forgotten, deletions in the lost batches are undone, and
event cursors from before the loss expire. `recover` of a cell takes up to 2 s longer while archive holders are down. A reply link is one byte longer on the wire.

**Tests.** `partition_archives_again_after_every_copy_of_a_batch_is_lost` was expected to fail; it now includes the operator's command. Four more are in `archive/tests/lost_records.rs`, and
`recover_replaces_the_batches_that_every_holder_has_lost` runs on real processes.
