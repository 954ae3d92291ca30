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
The tester's script lost 0 of 388 messages. An earlier test demanded the opposite of the first test from the same three nodes.
It became one test with a surviving voter and one with half of the arbiters.

**Cost.** When all three voters restart while more than half of the arbiters are down, the cell waits for them, or for `zimra recover`. So does a cluster that was recovered on one
of three hosts and restarts there, which 0.4.0 served: that host cannot tell whether a later recovery on another has replaced it (recovery-from-before-a-recovery.md). So the promise that a group recovers once its own voters have returned holds only with half of the arbiters. It conflicts with keeping the writes after a forced recovery, and waiting loses nothing. A forced recovery that reaches no
majority takes 0.7 s longer. If its survivor dies before it has made a copy, returning voters need another `zimra recover`.

## A larger quorum on four or more hosts

A model reviewer saw that the table below omits the choices between half and all hosts. The election now waits for three quarters of the arbiters, or for those of all hosts but one, so a recovery on two of four hosts is safe.
`lost_majority_that_starts_first_elects_no_holder` was an expected failure, and passes. Fewer than four hosts keep half, because any larger quorum that tolerates a dead host adds no safe case of lost hosts.

**Cost.** After all voters have restarted, a cell waits if five arbiters on several hosts are silent, where it took nine. With a random quarter of the slots vacant and not retired, that has a probability of 37% instead of 0.7%.
It loses nothing, and `zimra retire` ends the wait. `recovery_on_good_disks_needs_three_quarters_of_the_arbiters_or_all_hosts_but_one` replaces the test of half.

**No rule lowers the 37% and keeps all of that safety.** A set that waits today lacks five arbiters. A recovery on exactly the satellites outside it is safe today, and is not if that set serves, by the argument below.
These trades were computed for a random quarter of vacant slots, and none was built:

| Rule | A restart waits | What it gives up |
|---|--:|---|
| 9 of 16 arbiters | 2.7% | Recoveries on five to seven arbiters, such as two of five hosts |
| 11/16 of 64, 128 or 256 arbiters | 16%, 7%, 1% | Recoveries that were recorded on only 16. A restart opens 4 to 16 times the connections, which already [limit a starved one](start-fed-on-itself.md). |
| Each arbiter has a deputy on its host, and 8 answer themselves | about 1% | No recovery on whole hosts, but those after the loss of half to two thirds of the satellites at random |

The deputies are the best of these, but they trade a wait that `zimra retire` ends for lost writes.

## What stays open, and why no fix exists

`all_hosts_but_one_that_were_lost_and_start_first_elect_no_holder` and `all_voters_restart_and_recover_without_the_other_satellites` are expected to fail.

Call a set of satellites *serving* if a cell serves when only that set starts after a stop of the cluster, and *recovering* if `zimra recover` succeeds while only that set runs.
Suppose that a serving set S and a recovering set R are disjoint. In run 1, all satellites stop, and S starts a day later. In run 2, S stops at the same instant, R recovers the cell,
acknowledges a write and stops, and S starts at the same time as in run 1. No member of S ran in between, and none hears from R, so its disks, clocks and messages are equal in both runs.
It serves in run 1, so it does in run 2, without R's write. So no write is lost only if every serving set meets every recovering set. That leaves these choices:

| Serving sets | Recovering sets | What fails |
|---|---|---|
| The three voters, as 0.4.0 promised | Must include a voter | A learner or retired replica that is the last copy cannot be recovered. It is also unsafe under one bad disk: roll the recovering voter back to before the recovery, and run 2 equals run 1 again. |
| Half of the arbiters | Must include most arbiters | The only surviving host of two or three can never be recovered, which loses all of its data instead of some. |
| All hosts | Any host | One dead host keeps a restarted cluster from serving, although that is a single fault. The way out would be `zimra recover`, which has no such check. |
| Half of the arbiters (chosen), or more as above | Any | Only the two tests above |

Either test can be made to pass, but only by failing the other one's whole class or one of those rows. Asking more satellites cannot help, because all that run are already asked.
A time limit cannot help either, because both runs last equally long.
