# The status was healthy while a new file lacked copies (files-13)

Found by a model tester of files and the archive. The model that fixed it found the second case in the code.

**Symptom.** After the three holders restarted together, their disks could be emptied in turn under a healthy status, which lost a file without a batch. Separately, any probe or earlier batch cleared the mark of a completion that only two holders had.

**Cause.** Only a list in memory told a peer of such a file. The mark was one flag, which probes set from versions alone.

**Fix.** A holder syncs an entry for the file before it acknowledges, and removes it atomically with the batch. A listing reads these entries before the versions, and names the latest holders. The cell keeps each stream's last under-replicated completion until its batch is trimmed, and the partition is degraded meanwhile.

Rebuilding the list from the files that the index lacks was not chosen: after the loss of a store that is every file.

**Cost.** One more sync on each holder for a completion, during which reads continue. One checkpoint section.

**Tests.** `pending_file_is_copied_to_an_emptied_holder_after_all_holders_have_restarted` and `probe_does_not_confirm_a_holder_that_lacks_an_unarchived_file` fail without the fix. The simulator has the scenario in `--file-faults`.
