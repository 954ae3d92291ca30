# Tables outside the tree kept deleted text

storage-9, review 7. Found by a model tester of storage, and a model reviewer by reading.

**Symptom.** After the loss of `tree/current`, a table of the former tree kept a deleted message. By reading, so did a replaced table whose deletion failed or was delayed by a read.

**Cause.** lsm-tree takes a missing pointer for a new tree, and leaves the files that it finds. It deletes a replaced table in a destructor, which only logs a failure.

**Fix.** Tables without a pointer are damage. A purge ends by excluding all readers and deleting every file that is not a current table, and fails if it cannot.

**Cost.** Reads wait for one directory listing and two syncs per purge.

**Tests.** `tables_without_their_pointer_are_corrupt` and `purge_deletes_a_replaced_table_whose_deletion_failed` fail without the fix.
