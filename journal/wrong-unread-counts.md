# `unread_count` is wrong

**Open.** Found by the audit and by a model tester of request histories, on real processes. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| history-8 | Loading messages lowers the count from 300 to 285. | Beyond 256 runs, old exclusions are moved, so a page excludes its tombstones again. | `loading_messages_does_not_change_the_count` |
| K7 | Marking 10 of those 300 messages leaves 280. | The same move. | `count_is_exact_after_marking_one_of_the_oldest_messages` |
| K6 | A change to a group counts, and the count then falls. | A read commits the last number before the change's notice excludes it. | `change_to_the_group_is_not_unread_before_its_notice_arrives` |

An own unacknowledged message (K6) and rows from 0.3.0 (K7) have no test of their own.
