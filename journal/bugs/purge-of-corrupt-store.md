# Deleted text outlasted its limit when a purge met a corrupt table

storage-7. Found by a model tester of storage.

**Symptom.** With a limit of 40 s, the text stayed for 120 s.

**Cause.** Only a holder's call moved a corrupt store's files, and their timer then started from zero.

**Fix.** The background thread moves the files itself, and they inherit the deadline of a pending purge, across restarts too. The store stays corrupt until its holder,
which polls `is_corrupt`, resets it. The thread must not reset it: a holder that had just read a version would write the next batch into an empty store.

**Cost.** If a purge finds the damage, the files are deleted at once.

**Tests.** `purge_that_meets_a_corrupt_table_deletes_the_files_without_a_reset` fails without the fix.
