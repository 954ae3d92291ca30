# One lost file kept its partition from replacing a holder (files-11)

Found by a model tester of files and the archive.

**Symptom.** After all copies of one file were lost, a holder that went down was never replaced.

**Cause.** A candidate could skip the file only if every member answered, including the one that it was to replace.

**Fix.** A holder that finds a file lost, in a batch, a verification or a read, leaves it out of its index. A member that cannot reach everybody skips a file that a holder with its batch does not index. The check of a batch's files now returns its results to the write, which refuses a file without one; before, a repair between the two let a holder accept a batch without its files.

Erasing the declaration in the cell was not chosen: a former holder with an outdated placement could then delete a live file.

**Cost.** If a holder goes silent before anybody has noticed the loss, it may have the last copy, and healing waits until it returns or is retired.

**Tests.** `holder_is_replaced_although_a_file_of_its_partition_is_lost` fails without the fix. No test reaches the race between the check and the write.
