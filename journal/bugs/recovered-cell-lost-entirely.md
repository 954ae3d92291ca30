# A recovered cell that was then lost with its directory entry reused account ids (last11-1)

**Found by** a model tester of the recovery fixes, on real processes.

**Symptom.** A cell got `zimra recover`, and then sign-ups. Two of three hosts were lost, with the cell and its directory entry. Three new accounts got the ids of three lost ones.

**Cause.** The new cell [skipped one range](lost-cell-reused-its-ids.md) for its shard's recovery, and the lost one had skipped to that range for its own.

**Fix.** A recovered shard already asks every satellite for its replicas. The answer now also has the recoveries of cells that the satellite knows of: from its tombstones, as an arbiter,
and from `zimra recover`, which sends the records of its data directory to every reachable satellite before it recovers a shard. The shard stores the highest count of each cell that has no entry,
and a new cell skips that many ranges more. These are the two sources that the guarantee names.

| Rejected, by reasoning | Why |
|---|---|
| A range that follows from the time | Account indexes have room for 250 ranges, so two times select the same one with a probability of at least 1 in 250, also when the count is known. |
| Raising the shard's own count, as the tester suggested | The count orders the shard's terms. A later recovery from another data directory would lose to the earlier one. |
| The maximum of both counts instead of their sum | A cell that is lost twice would get the same range twice. |

**Cost.** At a shard's recovery, one request and tombstone on each satellite for each recovered cell. One directory entry for each lost one.

**A restart forgot the counts** (state13-3, found by a model tester of this fix). Satellites kept the operator's counts in memory until the shard's first pass over them.
They now store each as a tombstone, like an arbiter. `operator_counts_outlast_a_restart_before_the_registration` failed before.

**Open.** A recovery by 0.4.0 left no count outside the cell, so none survives its loss. That is the case of [a recovery that reaches nothing of the previous one](recovery-from-before-a-recovery.md).

**Tests.** `recovered_cell_that_is_then_lost_entirely_reuses_no_account_id`, on real processes, and `cell_that_replaces_a_lost_one_skips_the_recoveries_that_arbiters_recorded` failed without the fix.
They replace an expected failure that passed the count 1 to the state machine itself. The tester's script reused no id in two runs, nor in its control.
