# A restart during a partition of two hosts stops a cell (limits10-2)

**Open.** Found by a model tester of the detours. These are two overlapping faults, and nothing is lost. No fix was tried.

**Symptom.** Hosts A and B are partitioned, and the voter on C restarts before the holder on A has replaced the one on B. The cell is unavailable until the partition ends.

**Cause,** by reading. A recovery election needs every satellite of the membership. A has the newest log, and vote requests take no detour to B.

**Test.** `cell_survives_a_restart_during_a_partition` is expected to fail.
