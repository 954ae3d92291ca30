# A restart during a partition of two hosts stopped a cell (limits10-2)

**Found by** a model tester of the detours. These are two overlapping faults, and nothing was lost.

**Symptom.** Hosts A and B are partitioned, and the voter on C restarts before the holder on A has replaced the one on B. The cell was unavailable until the partition ended.

**Cause.** The restarted replica has no vote, so every election needs both A and B, and replication took no detour.

**Fix.** A candidate that nobody has refused reports the silent voters from its fourth attempt on. If such a voter's host has a detour, the two workers send all their replication frames
through it until it ends. So A and B elect a holder and commit, even if C's satellite stays down. No rule of elections changed, and a relayed frame is only a delayed one.

**Rejected.** Relaying only the votes elects a holder that cannot commit. Relaying all replication from the start of a partition would load one relay with every cell's traffic.

**Cost.** The other cells of those two workers use the relay too.

**Tests.** `cell_survives_a_restart_during_a_partition` failed without the fix. Its first write, which had to fail, now succeeds. `other_faults_during_a_partition_break_no_promise` passed 2,000 seeds.

## A holder that fails before a restarted voter has rejoined

**Open, and no safe fix exists.** Holder H acknowledges a write with voter V, while voter W lacks it. V restarts on an old disk, which is the one permitted bad disk, and H fails.
V and W then have the same disks and messages as if the write had never happened and V's disk were good. An election that succeeds in the second history loses the write in the first, against P1 and P6.
`group_fails_over_before_a_restarted_voter_has_rejoined` is expected to fail.
