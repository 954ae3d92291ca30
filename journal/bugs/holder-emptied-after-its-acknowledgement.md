# A holder that was emptied just after its acknowledgement counted as current

**Found by** a model reading the code, and reproduced only in a test.

**Symptom.** A batch had two copies until the partition's next batch or audit, up to 10 minutes later, while the status was healthy.

**Cause.** The emptied holder compared its store with the others before they had stored the batch, and the cell counted its acknowledgement.

**Fix.** The cell probes all holders after a batch that no other follows at once. The others have the batch by then, so a later loss is found by the comparison.

**Rejected.** Probing before the trim would halve the rate of a large partition. Delaying the comparison by a batch's timeout would add 5 s to every restart.

**Cost.** Three small calls for each such batch. The status can be wrong for their round trip.

**Test.** `holder_that_is_emptied_after_its_acknowledgement_is_repaired_at_once` failed without the fix.
