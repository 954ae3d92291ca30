# An admin's deletion stayed in its own `unread_count`

record-8. Found by a model tester of recorded histories.

**Symptom.** An admin deleted another member's unread message in a far group, and its count included that until the notice arrived.

**Cause.** The deletion committed the new deletion count, but excluded no record. That was enough while only senders deleted.

**Fix.** It excludes the record in the same command, at no cost.

**Test.** `admin_reads_its_deletion_of_an_unread_message_in_the_count` fails without the fix.
