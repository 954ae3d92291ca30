# No repair copied a file whose completion was in a lost batch

Suspected from the code by a model tester of files, and confirmed by the test.

**Symptom.** After `zimra recover` had replaced a lost batch, a file of it stayed readable, but no emptied or new holder copied it.

**Cause.** Its declaration was in a kept batch, and its completion became a tombstone. Holders index and copy only files with a completion.

**Fix.** A holder's sweep reports each intact and declared file that its index lacks. If the upload is closed, the tail has no completion of it and the holder is current, the cell appends one.

**Cost.** One call in a sweep that finds such a file. Until that sweep, after a start or within a quarter of `deleted_text_retention_s`, the status does not show a missing copy of it.

**Test.** `file_whose_completion_was_in_a_lost_batch_is_copied_again` fails without the fix.
