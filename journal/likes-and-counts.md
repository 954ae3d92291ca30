# Likes: gathered in the liker's cell, and counted in cached bodies

## Problem

A post to 5 million followers must take 20,000 likes a second with an exact count, and must not slow its author's cell. A cached feed load must make
no new call, and a handoff may grow by 300 bytes an account. The rejected options below were estimated, not built.

## Who remembers a like

| Option | Verdict |
|---|---|
| The post's cell keeps the set of likers | Each like is a call and a command there: 20,000 a second on one worker, and a set that no handoff can carry. |
| The liker's cell keeps a table | It grows with every like, for good. |
| **The liker's cell logs changes in a stream** | Chosen. The archive's key index finds the newest record of a post. The key has the post's creation time, so the stream's watermark proves that a new post was never liked, and no search is needed. |

An unlike is a second record and no tombstone, because a tombstone makes the archive rewrite its store. The price is that `GET /likes` lists changes. Undoing the
same log removes a deleted account from all counts, so replies and reposts are logged there too.

## How likes travel

The outbox delivers at least once, in any order. A count for each post and cell, like the follower counts, would be idempotent, but both cells would store
it for good. Instead a cell seals one numbered batch of changes for a destination, and gathers the next until the outbox has settled that one. The destination stores
one number for each source. An unreachable cell makes rows merge and no queue grow. Notifications use the same batches, so each arrives once.

## How counts reach a feed

| Option | Verdict |
|---|---|
| Each satellite refreshes what it serves once a minute | It costs a call for most served posts, even if nobody ever likes one. |
| A count raises the author's revision | Monotonic for free, but every follower cell commits it, and all of the author's cached posts miss. |
| A second cache, read for each item | It adds a cache miss for each post to every feed load. |
| **Counts are in the cached body, and a notice replaces it** | Chosen. The feed path is unchanged, and a post without counts grows by 2 bytes. |

At first no cell committed the counts that a reader had seen, so a new holder could show earlier ones; [now it does](counts-that-never-go-backward.md). Each change is published in two
rounds: a fetch that is in flight during the first would otherwise stay stale for as long as it is read.

Notices alone were wrong for a copy that no notice reaches, because each read renews it. Tests found three such copies:

| Copy | Result |
|---|---|
| Cached by its id, before the cell followed the author | The reply to a follow brings the counts of the latest 20 posts. |
| Fetched while the search for its archived counts failed | It is evicted at the next tick of 20 s. Not caching it was rejected: the search also times out under overload, and every load would then add a fetch. |
| Left on a satellite to which a following cell comes, if warming does not replace it | With 7 faults and 490 likes on the `dev` profile, 7 readers saw 22 lower versions. The cell's committed counts now replace those of the copy. |

## Removed replies

A reply that its parent's author removed still counted. Subtracting it at the removal is wrong too: its own author can delete it before or afterwards, and that arrived as an anonymous -1.

| Option | Verdict |
|---|---|
| The reply's cell logs that it no longer counts | A deletion would search the log's archive, which needs two holders. Today it needs one. |
| The parent's cell keeps the set of removed replies | It grows for good, and a deletion that came first leaves no trace in it. |
| **The count is the number of live links** | Chosen. A deletion sends its link, and both causes queue the link in the parent's cell. One task turns it into a tombstone, and subtracts only if it was live. Pages no longer fetch deleted replies either. |

## Parents

A parent inside the reply's body would keep deleted text in another author's cached post. So `expand` is a second request of the terminal, which reads the cache at the
revision that the reader's feed has, or at one that a fetch confirmed in the last 5 s. A page without `expand`, or without replies, costs nothing more.

## Mentions

The plan had clients send account ids. Parsing the text serves every client, also an offline one. The holder looks the handles up after the commit, so no post needs the directory.
