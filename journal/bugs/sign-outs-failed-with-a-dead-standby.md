# With a dead standby, sign-outs failed at every handoff

Found by a model tester of the wait for the standby, before its release.

**Symptom.** With only the standby killed, 8 of 1,862 sign-outs got `outcome_unknown`, all just after a handoff, and their repeats got 401. Blocks and deletions then took 1 s, and no standby had them.

**Cause.** A lease fed only its first candidate until that had failed for 1 s, so awaited writes waited for the dead one. The client sent a second copy after 0.4 s.
A sign-out has revoked its own token by then, so that copy got 401, which the client must report as an unknown outcome.

**Fix.** Once a reply waits, up to three candidates that have not answered in this lease do not delay the next, so the replacement gets the batch at once.
The repeat of a sign-out gets its stored result. One with a revocation token now stores a result too. The sender of a repeat is not authenticated, so the search shares the rate limit and timeout of the other proofs for closed sessions.

**Rejected.** Answering 204 for any closed session breaks the promise that a revoked token gets 401. Passing the failure on with the lease needs a wire change, and misses elections.

**Limit.** Until a replacement has a copy, awaited writes still wait in the first second of each lease.

**Tests.** `repeated_sign_out_succeeds_only_with_its_key`, `block_after_a_handoff_waits_for_the_replacement_of_a_stopped_standby`.
