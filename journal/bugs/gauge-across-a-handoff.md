# The status was healthy at each handoff although a holder had missed a batch (operator3-5)

**Found by** a model tester of the operator's tools.

**Symptom.** With one archive holder cut off and outdated, `status` was healthy once in every tenure. `drain` waited for that moment and called another holder's host safe to stop.

**Cause.** The flag is replicated, but only the cell's holder reported it. During a handoff, a status request finds no holder on either satellite.

**Fix.** The old holder copies the incomplete partitions when its lease ends, and reports them for 3 s more.

**Cost.** The gauge counts such a partition twice for 3 s, and a cluster can be unhealthy 3 s longer.

**Test.** `missed_batch_is_reported_although_a_status_request_spans_a_handoff` fails without the overlap.
