# The procedure for `worker_table` omitted the operators' machines

Found by a model tester of divided zones.

**Symptom.** After the documented steps, `status`, `backup` and `drain` failed on an operator's machine, and `status` advised restarting hosts that already agreed.

**Cause.** These commands compare each satellite's settings with the local `cluster.toml`, which the procedure left unchanged.

**Fix.** Both pages name those machines. If every satellite that answers differs in one setting, `status` first names the local files.

**Rejected.** Ignoring the key on an operator's machine: `replace` and `mark-restored` rewrite that file for all hosts, which would turn the table off.

**Test.** `advice_names_this_machine_only_if_every_satellite_differs`.
