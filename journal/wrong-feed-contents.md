# A feed has too few or too many posts

**Open.** history-6 was found by a model tester of request histories on real processes, K11 and K12 while their features were built. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| history-6 | A follow delivers nothing if the newest 20 posts are deleted. | `activate_source` counts numbers, not live posts. | `follow_delivers_the_latest_twenty_live_posts` |
| K11 | A sparse feed stays empty although live posts exist, or shows posts that it never had. | `list_evicted_posts` counts deleted posts, and does not know where a follow began. | `feed_continues_with_live_posts_behind_any_number_of_deleted_ones`, `sparse_feed_continues_only_with_posts_that_it_had` |
| K12 | `removed_post_ids` misses a post. | It lists only entries that are still in the ring. | `refresh_reports_a_deleted_post_whose_entry_a_second_follow_replaced` |

One post on two pages (K11) and a collision of the removal digest (K12) have no test of their own.
