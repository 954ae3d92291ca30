# Lost voters that start first acknowledged writes that were then discarded

core4-3. Found by a model tester of the election fixes. 0.4.0 has it too.

**Symptom.** After `zimra recover`, the whole cluster restarted, and the lost voters started 5 s before the others. They acknowledged 77 and 81 messages in two runs, all of which were lost.

**Cause.** The recovery left a trace only on its new voters, and a recovery election on good disks waited only 0.7 s for other satellites, however few had answered.

**No rule is right in every case.** Take a set S of satellites that includes all voters, and let only S start. Either the cluster was merely stopped, and the
guarantees say that the cell serves. Or S was lost, the others recovered the cell and are now down, and it must not serve. The disks of S and all that S
receives are equal in both. So S may serve only if every forced recovery reaches a member of S, and a forced recovery must remain possible on any survivor.

**Fix.** Two quorums that intersect whenever the recovery had a majority (`replica/arbiters.rs`). A forced recovery writes its term to 16 fixed
satellites before its first write. A recovery election in which no voter has survived waits for 8 of them. A surviving voter needs none,
because the operator must stop the satellites that a recovery does not reach.

| Rejected | Why |
|---|---|
| Waiting for all satellites, or all but one host | One or two dead satellites would keep every cell from restarting. |
| A tombstone with the recovery's commit position | Returning voters would delete their replicas, even if the survivor had died before it made a copy. |
| A recovery names the arbiters that later restarts need, such as those that it reached | Host X is recovered alone, and names its own satellites. X stops, Y is recovered alone, and X starts while Y is down. X's disks equal those after a plain restart, so it would serve. One of the two histories must then lose acknowledged writes: X's new ones (this bug) or Y's (core5-4). Y's recovery cannot be refused, because X may be destroyed. `voters_of_a_replaced_recovery_that_start_alone_elect_no_holder` has that case. |
| A list of recoveries in `cluster.toml` | It works only if the operator copies the file to the lost hosts first. |

**Tests.** `lost_voters_that_start_first_elect_no_holder` and `arbiter_without_a_replica_keeps_the_lost_voters_from_electing_a_holder` fail without the fix.
The tester's script lost 0 of 388 messages. `recovery_on_good_disks_does_not_need_the_other_satellites` demanded the opposite of the first test from the same three nodes.
It became one test with a surviving voter and one with half of the arbiters.

**Cost.** When all three voters restart while more than half of the arbiters are down, the cell waits for them, or for `zimra recover`. So does a cluster that was recovered on one
of three hosts and restarts there, which 0.4.0 served: that host cannot tell whether a later recovery on another has replaced it (recovery-from-before-a-recovery.md). So the promise that a group recovers once its own voters have returned holds only with half of the arbiters. It conflicts with keeping the writes after a forced recovery, and waiting loses nothing. A forced recovery that reaches no
majority takes 0.7 s longer. If its survivor dies before it has made a copy, returning voters need another `zimra recover`.

**Open,** by the argument above: half of the arbiters or more were lost, and start before all others. `lost_majority_that_starts_first_elects_no_holder` is expected to fail.
