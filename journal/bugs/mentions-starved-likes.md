# A few accounts that mentioned others stopped all likes between two cells

limit-7. Found by a model tester of limits.

**Symptom.** Under 6,700 mentions a second, a like was counted after 45 s. A longer load lost 53,000 notifications.

**Cause.** A batch took the 2,048 rows with the lowest keys, nothing refused a write, and rows beyond 262,144 were dropped.

**Fix.** A batch continues after the last row of the previous one, has up to 8,192 rows, and none is dropped. `admit_activity` refuses the accounts that fill the queue. The cell of a mention is unknown when its post is stored, so the lookup's result waits for room instead, which fills the queue of posts. Refusing mentions whenever any cell is behind was rejected: one returning cell would stop them for all.

**Cost.** A command can apply four times as many rows. Writes can get a retry signal.

**Tests.** Seen to fail without the fix: `sustained_mentions_are_refused_and_delay_no_other_account` and `notifications_for_an_unreachable_cell_are_kept_until_their_posts_are_refused`.
