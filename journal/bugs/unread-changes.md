# A change to a group, or an own message, counted as unread

K6. Found by the audit, whose bound was then widened.

**Symptom.** `unread_count` included a change to the group, or the reader's unacknowledged message, and fell when that record's notice arrived.

**Cause.** Notices are reordered, and reads overtake them. A row passed records whose kind and sender it did not know.

**Fix.** Every notice and every view names the earlier changes and own messages whose topics are still in the outbox for that cell. The cell has committed
all others. The backlog is ordered by topic already, and the unsettled entries got an index by conversation. A tombstone from a cache is shown only once the row excludes it.

| Attempt | Result |
|---|---|
| A list of sequence numbers in each notice | A burst of 2,000 renames for 1,000 cells missed the time of `age_of_entries_that_await_their_first_attempt_survives_a_failover`. |
| Ranges, of which a row applies only those that it passes | Kept. |

**Cost.** One table entry for each message from another cell until its outbox entry is settled, and a few bytes in a notice that follows it.

**Tests.** `change_to_the_group_is_not_unread_before_its_notice_arrives`, `change_to_the_group_is_not_unread_when_a_later_notice_overtakes_it` and
`own_unacknowledged_message_is_not_unread` fail without the fix.
