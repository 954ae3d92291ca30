# A directory shard on three empty disks started again empty (K3)

**Found by** a model reviewer, by reading. A test of the fix found a second case.

**Symptom.** With all three disks emptied, the shard elected a holder and every handle was free. Two were enough if the third voter had been down since the shard's first election.

**Cause.** Those disks look like a new cluster's, and no other satellite knew of the shard.

**Fix.** Each holder writes its term to the 16 arbiters (lost-voters-that-start-first.md) once it has committed an entry. The first election already asks them. After one has answered with
a term, an empty disk counts as a bad one, and the shard waits for `zimra recover`.

**Tests.** `fixed_group_on_three_empty_disks_waits_for_a_forced_recovery` and `voter_that_knows_no_commit_does_not_recover_beside_two_empty_disks` fail without the fix.

**Cost.** Up to 16 small writes for each change of a shard's holder, and one message every 10 s to each arbiter that is down.

**Limit.** If the disks of all arbiters are emptied too, nothing distinguishes the cluster from a new one.
