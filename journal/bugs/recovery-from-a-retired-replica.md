# `zimra recover` continued from a retired replica (operator2-8)

**Found by** a model tester of the operator's tools.

**Symptom.** A follower crashed and was replaced. In the same lease, the holder and the other follower were lost, and the first follower
returned. The recovery kept 1 of 50 messages, and overwrote the reachable voter that had all 50.

**Cause.** The command chose a replica by lease number, which a change of voters does not raise. The chosen replica hands over to a newer log,
but asks only the satellites of its own, outdated membership.

**Fix.** Each replica reports the position of its last entry, and the command chooses the newest of all satellites. The status describes an
unavailable group by that replica too, so it names the voters that are really awaited.

**Rejected.** The commit index was already reported by the engine, but a restarted replica's can be behind its log.

**Cost.** A few bytes for each replica in a status.

**Test.** `recovery_continues_from_the_newest_log_and_not_from_a_retired_replica`.
