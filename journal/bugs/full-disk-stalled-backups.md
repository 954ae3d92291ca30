# A full or hung disk stalled every backup

host-5. Found by a model tester of full disks.

**Symptom.** `zimra backup` waited 600 s for one satellite without a free block, while all others kept their snapshots.

**Cause.** The snapshot waited without a limit for the log's thread, which was waiting for space.

**Fix.** The snapshot fails if the disk is full, or if the log has not linked its segments in 30 s. The satellite's frames keep the backup's number, so the cut stays consistent, and the command omits it.

**Cost.** A satellite whose one sync takes 30 s is omitted.

**Test.** `backup_omits_a_satellite_whose_log_is_stalled`.
