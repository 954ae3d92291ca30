# A replica with a slower disk never replaced a lost voter

lease-3. Found by a model tester of leases.

**Symptom.** A voter crashed while its cell had 200 writes a second, and the replacement's syncs took 75 ms. It was still a learner after 30 s, and the holder's crash then stopped the cell.

**Cause.** Every promotion needed a lag below a round trip and 50 ms, which keeps a handoff from delaying writes. The satellite declines replicas only from 100 ms, so the planner kept naming it.

**Fix.** A step that repairs a group accepts a lag of up to 1.5 s: the replacement of an unreachable or restarted voter, the first voters, and a step that adds a host.

**Cost.** If a second voter fails, writes wait for the slow one.

**Test.** `replica_with_a_slow_disk_replaces_a_lost_voter_under_steady_writes`.
