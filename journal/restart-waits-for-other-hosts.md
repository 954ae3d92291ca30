# A cell whose voters all run waits for unrelated hosts

core4-2. **Open.** Found by a model tester of the election fixes. The fix in superseded-membership.md introduced it, and stays because the loss that it prevents is worse.

**Symptom.** With two of four hosts down, the host with two of a cell's voters restarted. Writes got 503 until a stopped host returned. 0.4.0 served after 1 s.

**Cause.** That host could have been restored from a backup, so the recovery needs the answers of all hosts but one. No fix was tried.

**Test.** `voters_that_share_a_host_recover_while_two_hosts_are_down` is expected to fail.
