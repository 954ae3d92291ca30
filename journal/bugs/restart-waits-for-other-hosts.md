# A cell whose voters all ran waited for unrelated hosts

core4-2. Found by a model tester of the election fixes. The fix in superseded-membership.md had introduced it.

**Symptom.** With two of four hosts down, the host with two of a cell's voters restarted. Writes got 503 until a stopped host returned. 0.4.0 served after 1 s.

**Cause.** That host could have been restored from a backup, so the recovery needed the answers of all hosts but one.

**Fix.** It needs them only if the third voter has restarted too. While that voter runs, the recovery asks the 12 satellites on which the cell would be, for 0.7 s.

**What that gives up.** The third voter is cut off, the cell moves, the shared host is rolled back, and that voter then reaches it but none of the new voters.
Those are two old disks, which the guarantees exclude. The wait never made them safe: the same cutoff and rollback lose every write that only the shared host had, whoever answers.

**Test.** `voters_that_share_a_host_recover_while_two_hosts_are_down` now restarts one host, as the tester's script does, and fails without the fix. The script gets 201.

**Open.** If all three voters restart, the cell still waits. Their disks and answers equal those after a restore of the shared host beside a voter that was down
while the cell moved to the silent hosts, so no rule serves in one case and waits in the other. It waits, because that loses nothing.
`all_voters_restart_and_recover_while_two_hosts_are_down` is expected to fail, and `host_restored_with_two_voters_waits_for_the_hosts_of_the_current_voters` is the other case.
