# A stray file discarded an archive store

**Found by** a model reading the code.

**Symptom.** A file in `archive/tree/tables/` whose name is no number, as an interrupted `rsync` leaves, counted as damage, and the store was discarded. A subdirectory panicked. The same tool may visit all three holders.

**Cause.** `lsm-tree` parses every name in that directory. The conversion of an old store also took any entry with a numeric name for a keyspace or a journal.

**Fix.** The store deletes such entries of `tables/` before it opens, as its purge already did. Moving them aside was rejected: a partial copy of a table has deleted text. The conversion checks the type and the
exact name. The log already ignored other names, and now has a test.

**Tests.** `stray_files_and_directories_are_no_damage`, for the store and the log, and `old_store_with_stray_files_and_directories_opens_whole`.
