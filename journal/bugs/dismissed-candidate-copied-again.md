# A dismissed candidate copied its partition again, and kept deleted text (files-18)

Found by a model tester of files and the archive.

**Symptom.** A candidate dropped its copy during a long repair, and then had the whole partition until it restarted.

**Cause.** The repair registered the copy only at its start. After the drop it read version 0, and wrote a copy that no check knew.

**Fix.** A drop unregisters the copy under the lock of the store, and every write of a batch or file requires a registered copy. That ends the repair.

**Cost.** One lookup in memory for each such write.

**Tests.** `dismissed_candidate_ends_its_repair_when_it_drops_its_copy` fails without the fix.
