# A cell's repair can take over 10 s (last15-1)

**Open.** Found by a model tester of the last fixes, on real processes and a loaded machine, without a control run.

**Symptom.** With 240 messages of 16 KB a second, a cell was still unhealthy 12 s after its holder was killed for 8 s, in 3 of 4 runs. The next kill then stopped writes for about 8 s.
Nothing was lost. On [links of 10 Mbit/s](checkpoints-filled-a-slow-link.md), a repair took about 110 s.

**Cause and fix.** It was not diagnosed, and no fix was tried.

**Test.** `group_fails_over_before_a_restarted_voter_has_rejoined` is expected to fail, and shows the outage. No test shows the repair's duration.
