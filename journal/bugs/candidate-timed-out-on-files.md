# A candidate that copied a large batch of files counted as stalled (files-19)

Found by a model tester of files and the archive.

**Symptom.** On slow links, four candidates in turn were dismissed, and the partition kept two copies.

**Cause.** Progress was only a rise of the version, which follows all files of a batch. A batch's size does not count files.

**Fix.** Before it dismisses a candidate, the cell asks when that last received blocks, and whether its last write of a file failed. A limit on the files of a batch was not chosen: it helps no stored batch, and would archive one large file for each round trip.

**Cost.** One call for each audit interval of a candidate without a new version.

**Tests.** `candidate_whose_copy_of_one_batch_outlasts_an_audit_interval_becomes_a_holder` fails without the fix.
