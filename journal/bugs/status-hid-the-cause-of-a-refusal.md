# The status hid why a connection was refused

**Found by** `credential_of_another_cluster_is_refused`, which failed once on a loaded machine.

**Symptom.** `zimra status` reported "the connection is closed" instead of the foreign credential.

**Cause.** By reading: the connection's task could fail before the first call was queued, and so had nobody to report the cause to.

**Fix.** The first call is queued before the task starts.

**Test.** That test. The race was not reproduced on purpose.
