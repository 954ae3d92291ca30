# Counts that never go backward

**Problem.** Counts were only in cached bodies. A cell that came to a satellite with an earlier copy of a post showed the earlier counts, which breaks P3: with 7 faults and 490 likes,
7 readers saw 22 lower versions. A load of cached posts must make no call, and a handoff must not grow much.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A third round of notices, after the cache's expiry time | It bounds the lag, and orders nothing. A read renews a copy without limit. |
| Trust only copies that were fetched under the current lease | Correct, but every handoff and failover then starts with a cold cache. |
| The same, but the previous holder vouches for the copies that it has sent | A failover stays cold. And a worker's cache has four sources: a late notice can bring a body without counts after a single read has shown some. |
| Commit one number for each author | A copy must then prove that it has had every notice since its fetch. Any fetch is ahead of the notices, and would invalidate the author's other posts. |
| **The reader's cell commits the counts before it shows them** | Chosen. It is the rule of all other reads, and the test is made when a post is shown, so the source of a copy does not matter. |

## Costs

| Cost | How it is kept low |
|---|---|
| A commit before a reply | The notice of a cached post commits its counts in advance, in the command that the cell's other notices share. If the cache is ahead, because another cell fetched the post, a feed shows the committed counts. Only a fetch that finds later counts waits. |
| A lookup for each post of a page | The cache's index has each body's `version`, so the worker still touches no body. The table of a cell that never showed a count is empty. |
| The handoff | An entry has 20 bytes in the tests' cells. A cell keeps 8 an account, and at least 1,024. |

## Copies that nobody has seen

The entries order the reads, but left a lag without bound. A notice of a post that the holder had not cached was dropped, and the next holder could have an earlier copy, which each read then renewed.

| Option | Verdict |
|---|---|
| Give every such post an entry | The notice lacks the post's creation time, and unread posts would evict the others. |
| Distrust each copy that nobody has touched since the cell's warming began | It adds misses to every handoff, also without any like. |
| **The cell keeps the last of those notices apart, and a new holder applies them to its cache** | Chosen. No feed load looks at them. They are bounded by number, so the lag returns if more arrive than a cell keeps while an unread copy lasts. |

## Eviction

An entry cannot expire by time, because a stale copy on another satellite has no bound on its age that is free of clocks. So the cell evicts its oldest posts, and remembers the highest creation time
among them. A post up to that time that has no entry is fetched once, and gets an entry again. That fetch must have begun after the last eviction, so fetches are shared only
within one cell and eviction count, and a read that spans an eviction gets a retry signal. An eviction removes an eighth of the table, which makes that rare.

Committed counts also outlast a forced recovery of the author's cell, which lowers their `version`. So the next change after a recovery adds 2^24 to it.

**Checks.** The simulator compares every post of every read with the account's earlier reads (`SeenCounts`).
