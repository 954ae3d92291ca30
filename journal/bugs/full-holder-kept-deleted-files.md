# A former holder with a full disk kept deleted files (files-5)

Found by a model tester of files and the archive.

**Symptom.** A holder that uploads had filled was replaced, and kept 152 deleted files for good.

**Cause.** A drop and an erasure start with a write, and the store refused every write below its reserve of 128 MiB.

**Fix.** The store has a second write, for entries that add no content. It may use the reserve down to 8 MiB. Drops, erasures ahead of a batch and the removal of index entries use it. Copies of files end at 256 MiB free, so healing no longer makes a candidate count as full.

**Cost.** Between 128 and 256 MiB free, a holder accepts no batch whose files it lacks.

**Tests.** `former_holder_with_a_full_disk_drops_its_copy` and `deleted_file_leaves_holders_whose_full_disks_stall_its_erasure` fail without the fix. `full_store_accepts_a_removal_and_stays_unwritable` covers the real store.
