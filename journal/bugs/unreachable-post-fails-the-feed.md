# An unreachable cell ends the feeds of healthy cells

**Open.** K22, for feeds; [lists and streams](unreachable-cell-stops-lists-and-streams.md) have their own file. Known from the design in [unreachable-cells.md](../unreachable-cells.md).

**Symptom.** While a cell has lost two voters or all routes, a feed page that would start with an uncached post of it gives 503. New posts still arrive through `since`.

**Why no fix exists in this design.** The body is only in the author's cell, so a page has three choices:

| Choice | Broken promise |
|---|---|
| Omit the post | No read omits an item. A reader who has seen it before would go backward (P3). |
| Return it without its text | Released apps would show a post that its author never wrote. |
| End there, with a retry signal | Availability. This is today's choice. |

**Attempt.** A cell that has lost two voters still has a replica. I built a call that asks the cell's scheduled voters for the post, at exactly the revision that the feed has, and caches the answer.
In the simulator, with two voters paused:

| Case | Without it | With it |
|---|---|---|
| The reader loads the feed at once | 503 | The page, from the second request |
| The same, after the two voters have acknowledged the post's deletion | 503 | **The deleted post, still 51 s later** |
| The first load is 11 s later, in the next tenure | 503 | 503 |

A wider search for the replica could mend the last row. Nothing mends the second: the replica's state is the same with and without the deletion. A cached post has that fault already, and the change would extend it to
every post. It trades a retry signal for a wrong answer, so it was not kept. A copy of each body in every follower's cell would do the same.

**Test.** `feed_has_the_posts_of_reachable_cells_behind_an_unreachable_post` is expected to fail.
