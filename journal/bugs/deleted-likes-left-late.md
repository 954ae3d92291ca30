# A deleted account's likes left the counts late

feed-18 and limit-10. Found by model testers of feeds and of limits.

**Symptom.** The oldest of 60,000 likes counted for 41 s.

**Cause.** The holder read 128 records, committed them, and only then read the next, one account at a time.

**Fix.** It reads 4,096 records in a round trip and commits their steps together, for all accounts at once. It waits while a destination is behind, so that no other account is refused. The time still grows with the history, because each liked post has its own sum to change, and a cell sends another 8,192 changes at a time. Readers would otherwise have to know the likers of a post, which [no cell stores](../likes-and-counts.md).

**Cost.** A deletion makes a shorter and higher peak of work.

**Tests.** Seen to fail without the fix: `archived_likes_of_a_deleted_account_leave_the_counts_in_time`. `likes_of_a_very_large_history_leave_the_counts_in_time` still fails, as expected.
