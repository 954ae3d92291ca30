# Restarts kept an interrupted backup's snapshots

ops-13. Found by a model tester of the operator's tools.

**Symptom.** During a rolling restart, snapshots with deleted text outlived their 2 minutes, and satellites that had deleted theirs took new ones.

**Cause.** Each start began the expiry again. A restarted satellite had forgotten the backup's number, and took it for new on a peer's frame.

**Fix.** The time of the operator's last request is the modification time of the snapshot's directory. One that is unreadable or in the future ends the snapshot, which at worst repeats a backup.
A cut includes only processes that the operator asked before it. Any other one now passes the number on, and stores it as an empty directory `cut-NUMBER-0`, without linking a file.

**Rejected.** Storing the last released number does not cover a satellite that was down during the whole backup.

**Test.** `restarts_neither_prolong_nor_repeat_the_snapshots_of_an_interrupted_backup`.
