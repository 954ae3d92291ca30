# A host that missed a restore joined with its later data (ops-10)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A host was down during `zimra restore`, and then got the new `cluster.toml`, as `status` advised. Half of the cells became unavailable, and their recovery continued from the abandoned history.

**Cause.** A data directory accepted any newer `restore_generation`, as `mark-restored` needs.

**Fix.** A generation of `zimra restore` is a whole second, and data that has run under an earlier one refuses it. A key in `cluster.toml` would be plainer, but terminals of 0.6.0 refuse unknown keys,
and a flag in a high bit would break the order of generations. Data also refuses a generation of `mark-restored` that was selected before its last start. The advice now says to delete the data.

**Cost.** The first host's restore waits up to 1 s. One in 1,000 generations of the `mark-restored` of 0.6.0 is a whole second; the hosts then refuse it, until the command is repeated.

**Still open.** A host that missed a restore of copies, and has not run since, has the same files as one restored from a [snapshot](../limits-of-unique-ids.md), which must start.
The other hosts know that they started from copies, but a handshake cannot require that of a peer, because hosts may be restored in different ways.

**Tests.** `host_that_missed_a_restore_starts_only_without_its_data` and `host_that_ran_on_its_old_data_after_mark_restored_is_refused` failed without the fix. The test that matches `has_not_run_since` is expected to fail.
