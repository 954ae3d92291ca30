# A reported file was no longer copied after its expiry (admin-1)

Found by a model tester of the operator's tools.

**Symptom.** After its owner was deleted, a reported file lost one copy with each retirement of a holder, under a healthy status.

**Cause.** An expiry erases every record of a range. The hold kept the declaration, but not the completion, and a repair copies only files with a completion.

**Fix.** When an expiry reaches a held file, the cell appends a new completion, outside every range. The migration does so for the files that are held already, which also restores their copies.
Sparing the first completion was not chosen: the cell cannot tell which archived record that is.

**Cost.** One record for each such file.

**Test.** `held_file_keeps_a_completion_after_its_expiry` fails without the fix.
