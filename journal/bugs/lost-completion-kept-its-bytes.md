# A file whose completion a recovery had lost stayed for a day (K10)

Found by the simulator. A model's review then found that its check and the guarantee had been weakened.

**Symptom.** After a forced recovery, the upload was open again, and its bytes outlasted a quarter of `deleted_text_retention_s`.

**Cause.** The cell cannot tell such an upload from one that was never completed, and the holders took the file for a live one.

**Fix.** After a recovery, each probe asks the members which open uploads they have in a batch, or have completed before that recovery. The cell deletes those that are still open. Other open uploads keep their parts. The simulator's exemption is removed.

**Cost.** One call to each member for each probe of a recovered partition with open uploads.

**Tests.** `file_whose_completion_a_forced_recovery_has_lost_is_erased` fails without the fix.
