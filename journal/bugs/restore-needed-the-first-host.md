# A backup without satellites on its first host could not be restored (ops-1)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** After the retirement of all satellites of the first host, `backup` and `restore --verify-only` succeeded, but every other host refused its restore.

**Cause.** The other hosts got the `restore_generation` from a running satellite of host 0.

**Fix.** The first host with a slot that the backup has not retired selects it. The messages and `--verify-only` name that host. It costs nothing.

**Test.** `backup_whose_first_host_is_retired_is_restored_from_the_second` failed without the fix.
