# A backup during an upgrade needed the new release

**Found by** a model tester of the first rolling upgrade.

**Symptom.** After a rollback to 0.6.0, that refused every backup which the new program had taken, although all of its snapshots had the old format.

**Cause.** The manifest named the program's release, not the cluster's.

**Fix.** It names that of the slot table. A backup starts again if the table changes during it.

**Test.** `manifest_names_the_release_whose_formats_the_cluster_uses` failed before.
