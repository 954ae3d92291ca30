# `unread_count` was 1,000,000,001 for a member who was added again after a recovery

**Found by** a model tester of the operator's tools, on real processes (core9-3).

**Cause.** `zimra recover` had lost the first addition, but the member's cell kept its row. The numbers before a first membership were skipped only for a row without a record.

**Fix.** A row that has a record, and passes the start of the first membership, excludes all earlier numbers.

**Test.** `member_whose_addition_was_lost_has_no_unread_messages_from_before_the_next` failed without the fix.
