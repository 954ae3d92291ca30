# A cell that 0.4.0 had recovered kept deleted text in its previews after the upgrade

**Found by** a model tester of the operator's tools, on real processes (core9-4).

**Symptom.** A message read as deleted, but `last_message` had its text. `post_count` included a deleted post. Repeating the deletions changed neither.

**Cause.** The recovery had lost deletions that the archive had applied. Only a recovery under the rules of 0.5.0 asked the holders for them.

**Fix.** The upgrade of a recovered cell asks too. 0.4.0 may have emptied those manifests, so it also drops the previews and recounts the posts, [as after the loss of archive batches](archive-recovery-was-not-announced.md).

**Cost.** Such a cell reads all of its posts once, in the background.

**Test.** `upgrade_makes_a_cell_agree_with_deletions_that_its_recovery_lost` failed without the fix.
