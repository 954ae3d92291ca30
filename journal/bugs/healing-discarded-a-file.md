# Healing discarded an acknowledged file (files-1)

Found by a model tester of files and the archive.

**Symptom.** One holder restarted during an upload. The two that acknowledged it were paused before the next batch, and replaced. They dropped their intact copies, and the file gave 404 for good.

**Cause.** A replacement and a drop tested only the version, which covers no file before its batch. The new holders all lacked the file, so it counted as lost.

**Fix.** The cell lists the completions in its tail, and a candidate confirms those files before it becomes a holder. While there is a candidate, a completion needs two copies beside the leaving holder's, which closes the race with the replacement. A drop needs the same confirmation from all three holders, and none of them may have a missing file. A copy asks the shard's other satellites before it declares a loss. A candidate that only waits for silent holders is kept, because each successor would copy the partition again.

Requiring the sealed batch of the candidate was not chosen: it misses the completions behind that batch. The first version read the tail after the probe, and so replaced no holder if leases were shorter than a probe; `holder_is_replaced_although_no_lease_outlasts_a_probe` found that.

**Cost.** One call for each 16 unarchived files, at a replacement and a drop. Up to 64 calls for a lost file. If the only two copies are on holders that never return, their partition archives nothing until they are retired, as with text. The confirmation starts with the finalization of release 7.

**Tests.** `silent_holders_with_the_only_copies_of_a_file_are_not_replaced` and `former_holder_supplies_a_file_that_all_holders_have_lost` fail without the fix. The simulator has the scenario in `--file-faults`.
