# Lost voters that start first acknowledge writes that are then discarded

core4-3. **Open.** Found by a model tester of the election fixes. 0.4.0 has it too.

**Symptom.** After `zimra recover`, the whole cluster restarted, and the lost voters started 5 s before the others. They acknowledged 77 and 81 messages in two runs, all of which were lost.

**Cause,** by reading. A recovery on good disks waits only 0.7 s for other satellites, however few have answered. No fix was tried.

**Test.** `lost_voters_that_start_first_elect_no_holder` is expected to fail.
