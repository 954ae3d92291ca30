# Lost voters returned and overwrote a recovered cell

**Found by** a model tester of the core, on real processes of 0.4.0. Its script was lost, so the bug was reproduced on simulated engines only.

**Symptom.** After `zimra recover --accept-data-loss`, the lost satellites returned with their disks. Writes acknowledged after the recovery were gone.

**Cause.** A recovery from a replica outside the last membership leaves no trace on that membership's satellites. They elected a holder
among themselves, adopted the recovered group's term from a refusal, and won a later term. Their log then counted as the newer one.

**Fix.** A replica that has seen a term half a forced recovery's increment beyond its log wins no election. Every recovery election also asks
the 12 satellites nearest in the schedule, whose answers make the returned replicas remove themselves before they serve.

**Tests.** The two `lost_voters_that_*` tests in `zimra-replication/src/tests/forced_recovery.rs`. Both ended with the 52 old commands instead of the 3 current ones.

**Cost.** A recovery election takes one more round trip, or `election_timeout` and one retry if one of those satellites is down.

**Limits.** Returned voters that cannot reach the recovered cell are in lost-voters-that-start-first.md.
A recovery that 0.4.0 forced raised
the term by only 1,000, so only the witnesses protect it.

**A weak test.** The added messages changed every seed's run, and none of the 200 then exposed the deliberate defect `AcceptOldLease`. Each
seed now ends with a partition of the holder under load. Its earlier rounds and the number of seeds are unchanged. Later changes to the messages made seed 54 expose
the defect again, by a stale read, so the test of the defects omits the partition as before. All other runs also check that no replica follows another satellite than its lease's holder.
