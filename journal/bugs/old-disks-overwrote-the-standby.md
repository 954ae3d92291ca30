# A cell on old disks overwrote its newer standby copy (L6)

**Found by** a model review of the limits of [standby copies](../standby-copies.md).

**Symptom.** All voters returned with disks from before a post. The cell served, gave the post's id to another, and replaced the standby copy that had the first.

**Cause.** A recovery election compared its log only with the directory, which records sign-ups and leases.

**Fix.** Its witnesses include the first three candidates for the standby. Any satellite with a copy beyond the candidate's log says so before it answers. The cell is then rolled back, and `zimra recover` continues from the copy.

**Cost.** Up to three more witnesses in a recovery election. A silent one delays it by the election timeout, and shows nothing. The message is sent from `upgrade finalize` on.

**Test.** `cell_on_old_disks_that_lack_a_write_of_its_standby_copy_waits_for_a_forced_recovery` failed without the fix.
