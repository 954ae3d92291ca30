# Rolling restarts failed sends

**Found by** a model tester of the operator's tools (operator3-10).

**Symptom.** A send to a distant cell got 503 after 1.8 s, in 1 to 8 of 60 restarts.

**Cause.** A log of every attempt showed one attempt, to a stopped former holder under an old lease, and then none. The first guess, stale marks of unresponsive satellites, was wrong.
A drain changes placements so quickly that a learner can retire before its checkpoint arrives. The engine reported the removal only of a replica with state,
so the core kept the group in its index, and took the tombstone's hint for a live replica's. When that holder stopped, calls waited for the replica to report an election.

**Fix.** The engine reports every removal.

**Tests.** `learner_that_retires_before_its_checkpoint_arrives_reports_its_removal` fails without the fix. The opt-in `repeated_rolling_restarts_show_users_no_error` passes.
The tester's script failed at 3 of 60 restarts before the fix, and at 0 of 120 after it.

**Cost.** None.
