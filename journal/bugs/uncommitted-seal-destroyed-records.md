# A forced recovery destroyed records that the survivor and all archive holders had

**Found by** a model tester of the operator's tools, on real processes (core9-2).

**Symptom.** After `zimra recover` from a holder that had been cut off, up to 59 of 64 acknowledged posts got 503 for good.

**Cause.** The survivor's log ended with an uncommitted `SealBatch`. Its successor had archived the same records under a higher version, so the archive holders acknowledged the survivor's batch
without storing it. The next batch then erased the successor's as lost.

**Fix.** The recovery gives a sealed batch a version above every lost one, so holders store it as the first batch of the new history.
Unsealing it was rejected, because the pending erasures of its records would name records that no holder has.

**Cost.** A batch that was in transit is written again.

**Test.** `batch_that_only_the_surviving_replica_had_sealed_is_stored` failed without the fix.
