# An emptied directory voter counted as a good disk

core4-1. Found by a model tester of the election fixes. The fix in superseded-membership.md had introduced it.

**Symptom.** One follower of a directory shard was down. The other restarted on an empty disk, and 15 s later the holder did. The stale follower then won, and a stranger took an existing handle.

**Cause.** The emptied replica learned the holder's term, but a holder without a quorum sends no checkpoint. A recovery election took the term as proof of a good disk.

**Fix.** A replica that has only the initial state votes with term 0. The tester's script and its control get 503. The fix caused interrupted-first-election.md.

**First attempt.** A flag in every vote avoided that. With it, the simulated `busy_owner_loses_power_and_no_write_fails` had one failed write, presumably because the extra byte shifted its timing. Its likely cause is in write-gave-up-early.md.

**Cost.** This sequence of faults now needs `zimra recover`. 0.4.0 repaired the follower if the holder's disk lasted a few seconds longer.

**Test.** `empty_disk_of_a_fixed_group_stays_bad_after_it_learns_the_term` fails without the fix.
