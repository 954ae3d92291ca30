# New directories were not made durable

review 6, K5. Found by a model reviewer, with `strace`.

**Symptom.** Nothing synced the parent of a new data directory, of its credentials or of `satellites/`, so a power loss could drop a new host's data. The sync of the parent of `archive/` had no test.

**Cause.** Those places called `create_dir_all`, and a satellite syncs only the parents of what it creates itself.

**Fix.** They use the storage crate's `create_directory`, which syncs the parent of each new ancestor.

**Cost.** A few syncs when a data directory is created or started.

**Tests.** `parent_of_every_new_directory_is_synced` and `parent_of_the_archive_is_synced_by_each_opening` record the syncs. The second fails without its sync. The calls from `zimra-admin` have no test; `strace` shows the syncs of `zimra init`.
