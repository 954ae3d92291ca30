# A directory shard did not work on its substitute voters

**Found by** a model tester of the operator's tools, on real processes (operator3-2); the second symptom by a model reading the code.

**Symptom.** With the shard's own three satellites down, sign-ins failed although a substitute served it. A second `recover` that selected a substitute never finished.

**Cause.** The router guessed only the shard's own satellites. The placement named only those as voters and leaders.

**Fix.** While all three are unresponsive, two of three guesses walk through the likely substitutes, and continue where the last call stopped.
A single substitute grows onto usable satellites, and a draining holder can transfer the lease to a substitute (no test covers that).

**Cost.** A worker's first calls can fail while it searches. It tries the eight lowest ids of each host.

**Test.** `recovered_directory_shard_serves_without_its_own_satellites` and `directory_shard_that_is_recovered_from_a_substitute_commits_again`. Both failed without the fix.
