# The blocks of an account with many groups stopped its cell (limit-1)

**Found by** a model tester of the documented limits.

**Symptom.** An account in 10,000 groups blocked 400 strangers at once. Every send of its cell then failed for 7 to 12 s. Incoming blocks had the same effect.

**Cause.** A change of a block visited every group of the account inside its command, to replace the withheld messages and to change the row for `since`. It also logged a change for
each request from the other account, as did a follow and a change of `conversations_from`. Strangers decide how many such rows there are.

**Fix.** Such a command visits at most 64 groups and 64 requests. Beyond that it records the other account in a pending pass over the inbox, and readers complete what they depend on:

- A count or push ignores what a row has stored before a pending pass, and looks up the senders again. It waits for nothing.
- A list by `since` runs the pass, in commands of 1,024 rows. After 0.5 s it answers with `has_more`. Any other list starts the pass in the background.
- A stream logs the remaining `settings` events of an own block, as it reaches them.

Any number of blocks share one pass, and a pass that has begun never restarts, so no sequence of blocks starves a reader. A step names its position, which makes the copies of concurrent readers do nothing.

**Rejected.** A background job after each block lets a stranger who toggles one keep the cell logging 50,000 changes a pass, even for an account that never reads. A version on
each row gives `since` no position to page by.

**Cost.** For an account with over 64 groups, the first list by `since` after a block takes a commit for each 1,024 rows. After blocks with over 64 accounts, it delivers every group
that shows a message or title. Cells keep the old behaviour until `upgrade finalize`.

**Tests.** `messaging/tests/large_inboxes.rs`.
