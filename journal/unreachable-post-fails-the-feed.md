# An unreachable cell ends the feeds of healthy cells

**Open.** K22, for feeds; [lists and streams](unreachable-cell-stops-lists-and-streams.md) have their own file. Known from the design in [unreachable-cells.md](unreachable-cells.md).

**Symptom.** While a cell has lost two voters or all routes, a feed page that would start with an uncached post of it gives 503. New posts still arrive through `since`.

**Why no fix exists in this design.** The body is only in the author's cell, so a page has three choices:

| Choice | Broken promise |
|---|---|
| Omit the post | No read omits an item. A reader who has seen it before would go backward (P3). |
| Return it without its text | Released apps would show a post that its author never wrote. |
| End there, with a retry signal | Availability. This is today's choice. |

A fix must replicate every body to every follower's cell, and erase it there too: 300 more replicated copies of a popular post. It was not built.

**Test.** `feed_has_the_posts_of_reachable_cells_behind_an_unreachable_post` is expected to fail.
