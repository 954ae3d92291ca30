# A report id from before a restore deleted another post (ops-2)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** `zimra reports resolve ID --delete`, with an id that was listed before a restore, deleted the post of a new report with the same number.

**Cause.** The id was the plain cell and sequence number. It is [one of the values](../ids-across-recoveries.md) that leave the cluster without `IdCipher`.

**Fix.** Its text has the `restore_generation`, unless that is 0. The command compares it with its own, and uses only satellites that have the same, so an outdated `cluster.toml` cannot pass.
No message changed, so this also works before an upgrade is finalized.

**Cost.** Moderation commands need a current `cluster.toml`.

**Test.** `report_id_from_before_a_restore_names_no_new_report` failed without the fix.
