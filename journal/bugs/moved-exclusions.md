# `unread_count` was wrong beyond 256 deletions, and for old rows

history-8, found by a model tester of request histories; K7, found by the audit.

**Symptom.** Loading 300 unread messages lowered the count to 285, and marking 10 of them left 280. Rows from 0.3.0 counted deletions and changes until they were loaded.

**Cause.** A row kept 256 excluded ranges, and moved the oldest onto live messages to keep the total. That is no longer a set. Version 0.3.0 kept no exclusions.

**Fix.** Exclusions are bits, in blocks of 64 records, and only long absences are ranges. The upgrade marks every row with unread records. Its first read asks the
conversation's cell which of them are others' live messages, 200 at a time.

**Cost.** Exclusions have no limit: up to one table entry for 64 unread records of a row, until they are read. The upgrade visits every row once. The first list afterwards
reads the unread records; see [unfinished-recount.md](unfinished-recount.md).

**Tests.** `loading_messages_does_not_change_the_count`, `count_is_exact_after_marking_one_of_the_oldest_messages` and `first_read_after_an_upgrade_recounts_the_row` fail without the fix.
