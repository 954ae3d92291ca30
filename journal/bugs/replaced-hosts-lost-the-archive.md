# Replacing hosts in turn lost all archived history (operator-1, storage-1)

**Found by** two model testers, of the operator's tools and of storage.

**Symptom.** Three hosts, or three disks, were replaced one at a time as documented. `drain` said "safe to stop", `status` was healthy after each,
and `archive_under_replicated_partitions` stayed 0. After the third, every archived record gave 503 for good.

**Cause.** A holder did not know which partitions it should have. It repaired one only after refusing a call for it, which for an idle partition
is the audit, 10 minutes later. Nothing reported that interval.

**Fix.** A store starts as unconfirmed, and becomes so again when it discards damage. Its holder then lists the partitions of every satellite that
shares a shard with it, and copies those that are ahead. Two holders synced each trimmed batch, so after one loss a peer has it. The gauge
`unconfirmed_archive_stores` is 1 until all peers have been compared, and `status` and `drain` count it. A store that finds its own files
corrupt counts at once, and is reset within 20 s without a call. A former holder of a cell reports its partitions for 3 s, so that a
status request that spans a handoff does not miss them.

**Cost.** Every archive holder starts one worker with its process, connects to its peers, and scans their version keys. A holder that restarts
while a peer is down copies from the other, but stays unconfirmed until the peer returns.

**Tests.** `archive/tests/reconciliation.rs`, above all `holders_that_restart_empty_or_old_in_turn_lose_nothing` and
`corrupt_store_is_reset_and_repaired_without_a_call`, which fail without the comparison.
On real processes, `replacing_every_host_as_fast_as_the_status_permits_loses_nothing` gets 503 for the history without it.
