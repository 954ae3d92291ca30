# The finalization expired cursors of exports and likes

ops3-2. Found by a model tester of the operator's tools.

**Symptom.** `upgrade finalize` gave 410 to the cursors of a running export in a cluster that had ever been restored, and to those of likes in a cell that had ever been recovered.

**Cause.** From release 7 on, these cursors name the restore or the number of recoveries. An earlier cursor looked like one from before that event.

**Fix.** A cell stores both numbers when it raises its rules. Cursors of likes count only later recoveries, and plain cursors of an export stay valid until the next restore.

**Cost.** A command and two checkpoint sections, only in such cells. A cursor from before a restore or recovery that preceded the finalization is accepted, as in 0.6.0.

**Tests.** `export_cursors_outlast_the_finalization_of_an_upgrade_until_the_next_restore` and `cursor_of_the_likes_outlasts_the_finalization_of_an_upgrade`.
