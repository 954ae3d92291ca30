# Damage that no read met stayed on disk until a restart

storage-3, L2. Found by a model tester of storage; the write-ahead log was a lead from reading.

**Symptom.** One bit flipped in the archive's journal on each holder in turn. Audits passed, and after a restart the history was lost on all three. One bit in each satellite's log, flipped 50 s before a restart, made 0.4.0 refuse a correct password.

**Cause.** Audits read through the store, which answers from the memtable and caches. The journal, the list of tables, the tables' metadata and the whole write-ahead log were read only at start-up.

**Fix.** The log keeps a CRC-32 of each segment's bytes, and lsm-tree already has a checksum of each table's file. Each interval reads the files with direct I/O.
A damaged write-ahead log is purged, which checkpoints its replicas from memory. A damaged journal is replaced by a flush. A damaged list of tables is written again
by dropping an empty range. A damaged table marks the store corrupt. The pass over the tables goes from the highest id down, because an ascending pass
would never end while compactions add tables, and its cursor is a file.

Not chosen: flushing the memtable at a fixed age, which covers only the journal.

**Cost.** A second CRC-32 of each batch. Each interval reads the log, and up to 1 MiB of tables for each second. A store that has files is now opened and has a thread even if it is not used. One bad bit in a table discards that whole copy, as it did when a read met it.

**Tests.** `damaged_or_missing_segment_is_reported_and_rewritten_from_memory`, `damaged_journal_or_list_of_tables_is_rewritten_from_memory` and
`damage_in_any_part_of_any_table_is_found_without_a_read` fail without verification. The other leads of L2 showed no bug:
`torn_journal_keeps_its_whole_batches_and_accepts_more`, and `conversion_resumes_after_each_of_its_rename_and_delete_steps`, which builds the files that a kill or
an error leaves after each step. It does not fill a real disk.
