# During a drain, a slow host leaves a cell on one host

host-6. **Open.** Found by a model tester of the [rule of two hosts](write-was-only-on-one-host.md). 0.6.0 does the same.

**Symptom.** One of three hosts is drained, and a second one's syncs take 200 ms. Within 2-4 s all voters are on the third host, which has the standby too, and it acknowledges writes alone.
The loss of its disks then lost the whole cell, in five of five runs. A throttled link instead of the slow disk lost acknowledged messages.

**Cause, inferred.** The planner replaces the slow voter by a satellite of the holder's host. The wait for a second host ends once the newest voters are all on one.

**Untried.** Keep the last voter of a second host while that host answers, and keep the standby off a host that has all voters.

**Test.** `tests/known_bugs/run host-6`.
