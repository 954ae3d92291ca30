# After an outage of its cell, a feed kept old counts

feed-17. Found by a model tester of feeds.

**Symptom.** Four of twelve posts never got the likes from the outage.

**Cause.** A retry builds its notice from the author's entries, and a round evicted all but 8 although a cell still lacked them.

**Fix.** A round keeps the undelivered entries of the author's newest 200 posts, which are all that a feed can have.

**Cost.** One settlement for a round of counts, and up to 200 entries an author while a follower cell is unreachable.

**Tests.** Seen to fail without the fix: `feed_gets_the_counts_that_changed_while_its_cell_was_unreachable`.
