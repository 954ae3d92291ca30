# The post cache: per worker, keyed by revision

## Problem

Feeds hold references, and a body fetched from its author's cell costs a round trip of up to 200 ms.
A feed load's p99 is 25 ms, so fewer than 1% of loads may miss, also just after a handoff. Yet a cell
can return to a satellite whose cache predates a deletion or a new display name, and a read must never
go backward.

## Staleness

Invalidation messages were rejected without being built: they reach a cell's current holder, not the
satellites that will hold it later.

Instead an author has a revision, which rises with each deletion and each new display name. A feed
stores the revision that it has committed for each author, and a lookup must match it exactly. So an
entry is never wrong, only unused. Every fetch returns the author's head, and the reader's cell commits
a newer revision before it answers. A reader who got a 404 for a post therefore cannot see it in the
feed afterwards, even if the notice is still on its way.

The price is that one deletion makes all of that author's cached posts miss once on each worker.

## One cache per satellite or per worker

The first design has one cache per satellite. Both were timed in a scratch program that is not in the
repository: four threads, 400,000 posts of 270 bytes on average, Zipf lookups, pages of 20 copied to an
output buffer. The figures are thread CPU time per page in three alternating runs, on a 32-core AMD EPYC
VM with a load average of about 150 from other jobs.

| Cache | us per page |
|---|---|
| Shared: 64 `RwLock` shards of reference-counted bodies, without eviction | 8.0, 8.6, 8.5 |
| Per worker: bodies in 256 KiB segments, one buffer per page | 4.3, 4.6, 4.3 |

The per-worker cache was chosen. **It misses the goal of 2 us a page**, at least on a machine this busy,
and selecting the references adds 1 to 2.5 us (feed-design.md). Its cost is that a post which readers on
several workers want is stored, and warmed, once for each. A new body still crosses to a satellite
once, and is passed between workers there.

A cache library was not tried. Segments give eviction in small steps, expiry that returns an idle
satellite's memory, and no allocation per post.

## What is cached

- A reader is active for 60 s after a load. Its first load also prefetches its first page.
- A new post's body arrives with the notice, and is kept only if one of its followers is active.
- Before a handoff the holder sends the successor its active readers and their first pages, at bulk
  priority over the first half of the remaining time. It forwards new bodies until the lease moves.
- Misses take one call per author's cell, all in parallel, and concurrent loads share a fetch. Calls are
  not merged per satellite: those of one turn already share a connection, and a call to a cell follows
  handoffs by itself. The author's worker answers from its own cache before it reads the archive.

A failover is not announced, so its successor starts cold and every reader misses once. Those fetches are paced
([host-failover.md](host-failover.md)).

## On a real cluster

On the `dev` profile (debug build, load average above 200), a reader in Dhaka polled through HTTP for
45 s while an author in Lagos made 82 posts. The reader's cell reached lease 6. Each post arrived once,
after a median of 360 ms and at most 581 ms. Of 1,388 loads, 2 first loads and 3 others missed; the
run included a deletion and a new display name, which force misses. This shows that warming works, not
what the miss rate is at peak.
