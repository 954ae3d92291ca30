# A lease kept returning to a holder with a slow disk (limits10-1)

**Found by** a model tester of [the fix for shared disks](shared-disk-stall.md), which had widened an existing range.

**Symptom.** With syncs of 1.05-1.2 s on a holder, the lease number rose by 5 to 27 in 15 s. No send failed.

**Cause.** The holder resigns after a stall of 1 s. Its successor suspects it only after three heartbeats within one stall, so it gave the lease back.

**Fix.** A satellite that has resigned for its disk declines replicas until one of its syncs is timely.

**Test.** `holder_that_resigned_for_its_disk_stays_suspected_until_a_sync_is_timely`. My attempts in the simulator did not show the returning lease.
