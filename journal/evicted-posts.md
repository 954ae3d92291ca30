# A feed after a flood

## The problem

A feed is a ring of 200 entries, and hiding an entry does not bring back the one that it evicted. Following an account
that posted 205 times and then blocking it left an empty feed. A test showed the same for an unfollow, a block by the
author and 205 deletions; a second follow lost the other authors' posts too.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A quota for each author in the ring | Needs a count for each delivery, which is the hot path. It breaks `since` for a prolific author, and several authors can flood together. |
| Deliver each source's latest posts again after a block | `since` would repeat posts that the app has. The cell knows no times, so the order would be by author. A suspension could not be undone. |
| Refill the old end of the ring | Those entries need positions, and the free ones belong to expired cursors, which would become valid and skip posts. |
| Compute the continuation when it is read | Chosen. No stored state, no command and no migration. |

The ring's invariant makes it possible: a source's entries are its newest posts, so its evicted ones are the numbers
below. The sources take turns for up to 200 candidates, whose bodies give the order by time. The cursor names the next
post. It first held a time, but that left no room for the position of the first page's `since_cursor`.

## Cost and limits

A page that has a successor, and every refresh, pay one comparison. The last page of a full ring counts visible entries,
up to 101. A load of a sparse feed reads up to 200 cached bodies, and fetches deleted candidates every time. None of this
was timed.

- With many sources the continuation has each one's latest posts, which are not exactly the newest overall.
- An entry that is evicted between two pages of a sparse feed can appear in both.
- The history checker assumed one order by arrival. It now drops that assumption for a reader who may have had 100
  hidden entries in a full ring.

## Suspension

Hiding an author must reach every follower's feed within 10 s and cost a feed load nothing. A table of hidden authors
in each cell would cost a lookup for each entry. The author's head already reaches every feed, supersedes older heads,
and is committed before a read reveals it. So the flag is part of the head, and one more bit of the source's row, which
a load unpacks anyway. It is encoded as the deleted post number 0, so no stored type changed. Entries are filtered, not
removed, which makes reinstatement exact.
