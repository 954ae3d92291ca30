# Feeds: expand on arrival, in about one byte an entry

## Problem

At peak, 50,000 posts a second reach a mean of 75 followers in about 25 cells: 1.25 million notices
and 3.75 million feed entries a second, each applied on three replicas. Only 7.5% of accounts are
online. Every account is also copied to a new satellite every 80 s, 500,000 accounts a second, so
1 us per account costs half a core and 1 KB per account costs 4 Gbit/s.

The obvious layout (200 post keys, 75 follows and the reverse index) is about 3.8 KB by arithmetic.
That leaves nothing of the 4 KiB budget for sessions and conversations.

## What was built

- **A notice is the author's whole head**: the newest sequence number, a revision, and the deleted
  posts among the newest 200. A later head supersedes an earlier one, so loss, repeats and reordering
  need no further mechanism, and a follower cell stores nothing per author.
- **A feed entry is only the author's slot in the reader's follow list.** An author's entries are
  consecutive, so a read counts back from the newest sequence number. Rows are bit-packed with
  per-account column widths, and a checkpoint copies them as bytes. Follows, feed and a minimal
  account row measure **610 bytes an account**. That excludes an author's follower-cell counts.
- **The reverse index is rebuilt, not copied.** It takes 12 bytes a follow in memory.
- **A notice expands inline for at most 128 followers**, and a command for at most 2,048. The rest
  becomes a replicated pending entry, which the holder delivers in paced commands of 1,024 followers.
  The next holder starts it again.
- **Blocks are stored in both accounts' cells** before they are acknowledged. Checking only in the
  blocker's cell would let a follow that had passed the check commit after the block.

## Expand on arrival or merge on read

Commit e966b62 has both, in one benchmark that replays an 80 s lease of one cell. Follows are
log-normal with mean 75, half of them within the cell; popularity is Zipf; a tenth of the authors write
80% of the posts. The merging prototype replicates one arrival log per followed author, materializes
feeds on the holder for online readers, and drops arrivals that no feed needs (charged once in ten
leases). It has no unfollow, backfill, deletion or copy-on-write, and it was not tuned. The two designs
returned pages of equal lengths; their contents were not compared.

Figures are thread CPU time, lowest to highest of three runs, on a 32-core AMD EPYC VM **with a load
average of 90 to 140 from other jobs**. Unchanged code varied by up to a factor of two between runs,
so only large differences mean anything.

| Cost in us | Expand, 2,000 accounts | Merge, 2,000 | Expand, 30,000 | Merge, 30,000 |
|---|---|---|---|---|
| Apply a notice, per replica | 0.64-0.82 | 0.12-0.21 | 1.1-1.9 | 0.33-0.40 |
| Encode an account | 1.2-1.4 | 2.7-3.1 | 1.4-2.0 | 2.6-2.8 |
| Load an account | 4.4-4.5 | 3.8-4.4 | 6.0-10.3 | 3.5-3.8 |
| Collect an account's garbage | none | 12-14 | none | 18-19 |
| A reader's first page of a lease | 1.1-1.7 | 14-19 | 1.7-2.5 | 26-28 |
| Select a page, mean of all loads | 0.26-0.30 | 0.06-0.08 | 0.55-0.82 | 0.21-0.27 |
| Checkpoint bytes an account | 611 | 563 | 610 | 456 |
| **Cores at peak if all cells had this size (extrapolated)** | 5.9-6.7 | 6.2-7.7 | 7.9-12.9 | 8.2-8.7 |

The totals are within the noise of each other. Expansion stays for two reasons. Merging does its
heaviest work just after a handoff, where latency is judged: 38,000 readers at 27 us are a second of
CPU on one worker. And a complete version needs follow intervals and garbage collection in replicated
state. Merging scales better with cell size, and a tuned version would probably use less CPU. It is the
first thing to try if large cells dominate a profile. No cell of 500,000 accounts was measured.

## Wrong guesses

I estimated 2 to 4 cores for expansion and the index. The first version measured 9.2-10.8 with 2,000
accounts and 12.8-19.9 with 30,000, and clearly lost to the prototype. A delivery touches three cache
lines, and those of different followers were loaded one after another. Each change, as a median:

| Change | Effect |
|---|---|
| One 128-bit load for a packed row, not one load per column | Loading an account: 8.0 to 5.8 us with 2,000 accounts, 11.7 to 10.8 with 30,000. No gain for notices. |
| Prefetch the index buckets and the rows of 64 deliveries together | A notice: 3.3 to 1.5 us with 30,000 accounts. Within the noise with 2,000. |
| Size the index from the checkpoint, so that loading splits no bucket | Loading an account: 8.9 to 6.8 us with 30,000 accounts. |

Two bugs were found by reasoning before any test ran. A pending expansion was finished by head version,
so a repeated head meant for a new follower could be dropped; every notice now gets a new version. And
following an author again brought in nothing once the earlier entries had left the feed.

## Following again

A second follow used to reveal the author's entries at their old positions, which a `since` cursor had already
passed, so a device that had dropped them at the unfollow never got them back. It now hides the old entries and
delivers the latest 20 posts as new ones, exactly like a first follow. The price is that a device which missed
the unfollow receives those posts twice, and can tell by `post_id`. Expiring the cursor instead would lose the
device's position for all other authors, and a cursor has no room to record which follows it has seen. The old
command remains, so that a log of version 0.1.0 replays to the same state.

## Known costs

- A deleted post, or one of an ended follow, keeps its entry, so a feed can show fewer than 200 posts.
- An unblock keeps a row in both accounts' cells, once for each pair.
- While a checkpoint is being encoded, a delivery copies its page of 64 feeds. In a very large cell one
  command could copy a thousand pages, an estimated 10 ms. This was not measured.

## Expansions under overload

Two faults made posts late without losing them. Each scan started the lowest 1,024 pending authors, so a higher one
waited for as long as those stayed busy. And one refused step ended all running expansions, which started again from their
first follower. In the service's tests, the last of 1,100 authors was still pending after 200 rounds of the others'
notices, and 1,000 expansions did not finish in 10 s when 30% of proposals were refused. A scan now continues after the
last author that it started, and a refused step repeats only itself. Both tests pass. I did not measure a real cluster.
