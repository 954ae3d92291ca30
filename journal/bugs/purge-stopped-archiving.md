# A purge that lacked space stopped archiving

storage-5. Found by a model tester of storage.

**Symptom.** With 180 MiB free and a store of 200 MiB, all holders refused every batch 21 minutes after a deletion.

**Cause.** Each attempt flushed the memtable before it tested the space. That added a table every 10 s, and kept the memtable too small to request a compaction. Writes are refused at 128 such tables.

**Fix.** The space is tested first. A write that is refused for the number of tables requests a compaction, which frees a store that 0.4.0 left in that state. Each background task has its own retry time, so a waiting purge delays no flush. `overdue_purges` and `unwritable_archive_stores` report both conditions.

**Cost.** None.

**Tests.** `purge_that_waits_for_space_adds_no_table_and_holds_up_no_write` fails with the flush first.
