# Archive holders disagreed on a deletion after a recovery

**Found by** a model tester of the core, on real processes (core5-2).

**Symptom.** After `zimra recover`, a message alternated between its text and a tombstone, and deleting it again changed nothing. The status was healthy.

**Cause.** Two holders had applied an erasure whose batch the cell lost. The third became current without it, and nothing compared them.

**Fix.** The text cannot return, so the deletion is repeated. A recovery records each partition's range of lost versions, and the partition counts as under-replicated
until every holder has listed its erasures in that range. The cell applies them as ordinary deletions, so counts, feeds and lists follow.

**Cost.** Reads can still alternate between a holder's return and the next inspection, at most 20 s later. The status is unhealthy meanwhile.

**Test.** `deletion_that_a_recovery_lost_reaches_the_holder_that_missed_it`, which failed without the fix.
