# A sparse feed lacked live posts, and had others that it never held

K11 and b10. Found by a model developer while building the feature.

**Symptom.** Behind 200 deleted posts the feed stayed empty. It also showed posts from before the follow, and left out an unreachable cell's.

**Cause.** The continuation took 200 candidates whether or not they were deleted, and the feed did not store where a follow began.

**Fix.** A new checkpoint section stores the start of each follow that skipped posts, in 1 to 4 bytes. Follows from before 0.5.0 have none.
A page reads up to 600 candidates, and its cursor then names the next 600. So any number of deleted posts is passed, and no page does unbounded work.
Of two documents that disagreed, the stronger is kept: no read omits an item. That costs availability: the continuation waits for an unreachable cell.

**Tests.** `feed_continues_with_live_posts_behind_any_number_of_deleted_ones` and `sparse_feed_continues_only_with_posts_that_it_had` failed without the fix.
`pages_continue_behind_blocks_of_deleted_posts_up_to_the_size_of_a_feed` is new. `page_ends_before_the_older_posts_while_their_cell_is_unreachable` replaces a test that required the omission.
