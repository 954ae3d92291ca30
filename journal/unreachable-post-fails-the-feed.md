# An unreachable cell fails reads of healthy cells (open)

K22. Known from the design in [unreachable-cells.md](unreachable-cells.md).

**Symptom.** A feed page that would start with an uncached post of an unreachable cell gives 503. So does a conversation list with an unresolved send,
unless it has `allow_unresolved`. A stream stops beyond 3 such cells or 1,023 events.

**Cause.** The data exists only in that cell, and a read may neither omit it nor go backward.

**Attempts.** None in this round. Each option in that file changes what existing applications receive, or copies bodies to every reader's cell.

**Tests.** `feed_has_the_posts_of_reachable_cells_behind_an_unreachable_post` is expected to fail. It covers only the feed.
