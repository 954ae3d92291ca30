# A deleted account's texts returned after the recovery of an archive

**Found by** a model tester of the core, on real processes (core8-2, core8-3).

**Symptom.** After `zimra recover` had replaced lost batches, others read a deleted account's messages again. Lost records counted in `unread_count` and `post_count`.

**Cause.** The replacement changes records without a notice, and nothing repeated the finished erasures or corrected what cells had derived from those records.

**Fix.** `ReserveVersions` counts the replacement, and the cell [announces it like a forced recovery](cells-disagree-after-a-recovery.md). Every cell, including this one, then
repeats its accounts' erasures there, and drops those previews and unread counts. The same command repeats the deletions of the partition's posts that the cell remembers, and starts a replicated recount for each author.

**Rejected.** Subtracting the lost posts fails, because the cell remembers only the deletions among an author's newest 200. Counting within the operator's command would start again at each handoff.

**Cost.** Every cell visits its state once, and the partition's posts are read once in the background. `post_count` is wrong until then. The lost deletion of a single message, or of an older post, stays undone: nothing else records it.

**Tests.** `erasure_of_an_account_that_a_lost_batch_had_is_repeated`, `lost_erasure_of_an_account_of_the_same_cell_is_repeated`, `lost_messages_are_not_unread`, `archive_recovery_is_announced_again_to_a_cell_that_lost_the_announcement` and
`post_count_omits_lost_posts_and_includes_those_whose_deletion_is_undone` failed without the fix.
