# A sparse feed showed one post on two pages

K11. Found by a model developer while building [the feature](../evicted-posts.md).

**Cause.** The ring is ordered by arrival, and the evicted posts by time. An old post that arrived late, as by a follow, was shown in the ring, evicted, and shown again behind the cursor.

**Fix.** The page that issues a cursor knows which entries are older than the cursor's post, and when the ring will evict the first. The cursor expires then, and the app loads
the first page again. Its 64 bits were all used, so that lifetime is in its type tag. Other evictions leave it valid, except behind 600 mostly deleted posts, where each moves the start of a block.

Expiring the cursor at every new entry was tried first, and refuses pages that are right. Continuing instead of expiring needs a log of evictions, and so a second write for every delivery.

**Cost.** Such a page also reads the ring's visible posts, at most 100, which are usually cached.

**Tests.** `entry_that_is_evicted_between_two_pages_is_on_one_of_them` showed the post twice before. `cursor_outlasts_the_evictions_that_move_no_post_behind_it` checks the exact lifetime.
