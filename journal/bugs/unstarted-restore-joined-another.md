# A host that was restored from one backup joined the restore of another

**Found by** a model tester of the fixes of restores. 0.6.0 has it too.

**Symptom.** A host was restored from a backup, and not started. The other hosts were then restored from an earlier one. With their `cluster.toml` it started, and every cell served the posts that the second restore was to remove.

**Cause.** Only a host's first start recorded the generation of its data.

**Fix.** `zimra restore` records it, through `check_satellite_data`.

**Test.** `host_that_was_restored_from_another_backup_and_never_started_is_refused` failed before.
