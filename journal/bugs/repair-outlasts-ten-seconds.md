# A cell's repair can take over 10 s (last15-1)

**Open.** Found by a model tester of the last fixes, on real processes and a loaded machine, without a control run.

**Symptom.** With 240 messages of 16 KB a second, a cell was still unhealthy 12 s after its holder was killed for 8 s, in 3 of 4 runs. The next kill then stopped writes for about 8 s.
Nothing was lost. On [links of 10 Mbit/s](checkpoints-filled-a-slow-link.md), a repair took about 110 s.

**Cause and fix.** It was not diagnosed. One likely cause is [fixed](slower-replica-never-voted.md): a restarted voter rejoined only at a lag below 50 ms, which large writes on a loaded machine
may never permit. The tester's run was not repeated.

The outage itself has no fix. Let A and B have synced a write, B restart, and A fail. C lacks the write, and cannot tell B's good disk from one that was rolled back to before it.
Electing without A would then lose the write after one bad disk and one crash, which P1 forbids. Only a third synced copy of every write would avoid that, and then one slow voter would delay all writes.

**Test.** `group_fails_over_before_a_restarted_voter_has_rejoined` is expected to fail, and shows the outage. No test shows the repair's duration.
