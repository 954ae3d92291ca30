# A store larger than the free space was never purged

K28. Found by a model reading the code.

**Symptom.** Deleted text stayed for as long as a store used more than half of its disk.

**Cause.** A major compaction writes all new tables before it deletes any old one.

**Fix.** Such a store renames its tree to `tree.old`, and copies the current values to a new tree in key order, 8 MiB at a time. It drops each old table once the copy has passed
it. Reads merge both trees, and writes go to the new one. The copies are ordinary journal batches, so a crash needs no new recovery.

Rejected by reading lsm-tree: a compaction strategy of our own, whose trait has private types; and forcing leveled compactions, where one small table that spans
all keys merges with the whole last level.

**Cost.** Only when space is short: the data is written twice, through the journal, writes wait for up to one batch of 512 KiB, and reads visit two trees. A restart scans again from the first remaining key. A purge still needs about [48 MiB](concurrent-purges.md) plus one table for each sorted run.

**Tests.** `store_that_is_larger_than_the_free_space_is_purged_during_writes_and_restarts`, and `copy_resumes_after_its_first_rename_and_never_starts_without_its_new_tree`.
On real processes, three stores of 200 MiB on one disk with 215 MiB free were purged together under writes. At least 147 MiB stayed free, and all 13,106 other messages read back.

K28 also noted that no test read the files for a deleted preview. `deleted_preview_leaves_the_files_of_a_members_cell` does, and showed no bug.
