# A replica in 2.5 KB an account

## Problem

The fleet's cell state took 12.5 KB an account, for a checkpoint of 1.3 KB. The goal for all memory was 9 KB, and **it was not reached**.

## Method

[The earlier benchmark](replica-memory.md) has one cell of 2,000 accounts, but the fleet's mean is 47, so it missed the costs of small cells. I saved the checkpoints
of 4,542 cells with 212,306 accounts from a running fleet, loaded them in one process, and dropped one part at a time. That gave 3,847 bytes an account, so the fleet
has 3.25 copies: three voters, a learner for 15% of a lease, and the former holder for 4 s. The copies were not the problem.

## Results

Bytes for an account on one replica, directly after the load. Each change was measured by itself, except the last two, which have different rows.

| Part | Checkpoint | Before | Fingerprints | Size classes | Encoded values |
|---|--:|--:|--:|--:|--:|
| Feeds and the follower index | 493 | 1,655 | 991 | 975 | 976 |
| Previews | 505 | 749 | | 744 | 596 |
| Inboxes | 66 | 470 | | 448 | 106 |
| Accounts | 57 | 246 | | 209 | 211 |
| Authors | 108 | 196 | | 184 | 174 |
| Streams | 29 | 187 | | 180 | 180 |
| Peers' names | 51 | 145 | | 139 | 67 |
| Groups, and the cell's own struct | 15 | 193 | | 193 | 193 |
| All | 1,327 | 3,847 | 3,183 | 3,078 | 2,508 |

An inbox grows to its old size when it is first used. The earlier benchmark, which uses nearly all of them, went from 4,429 to 3,297 bytes.

| Change | Design | Cost |
|---|---|---|
| Fingerprints | An edge has 10 bits of its author's hash, the slot and the follower: 4 or 5 bytes instead of 12. A delivery already compares the author in the feed. | A tenth of the lookups find a follower of another author. A split reads the feeds. |
| Size classes | Pages grow by a quarter, and a split returns its spare half. | More copying in a table's first 16 pages |
| `Lazy` inboxes | An inbox keeps its encoding until it is used. A checkpoint copies that. | One more pointer, which the prefetch follows, and one decoding at the first use |
| `PackedTable` | Previews and names are stored as in the checkpoint, in chunks of about 700 bytes. | A lookup decodes about four keys. |

No format changed, and every replica still applies every command, so a failover has no work added, apart from those first decodings.

Two results must not depend on which foreign edges a replica's index returns: the follower count, and whether a head is delivered at once or deferred. Buckets of over
512 edges keep exact counts, and shorter ones are verified in the feeds, but only when the candidates exceed a limit. My first version verified all followers of each
author that no longer fitted into a command, without prefetching. That was 4.4% of a hot cell's worker.

The machine's load average was 60-200, so times are only indications. Loading the real checkpoints took 11.1, 11.4 and 14.0 us an account before the encoded values, and
9.2, 9.4 and 10.3 after. In `--bench feeds`, relative to its unchanged encoding, a notice costs the same as before, and so does loading a cell of 2,000 accounts. **Loading the
feeds of 50,000 accounts takes about 40% longer**, presumably for the counts. Storing a preview took 4.3-6.5 us before and 5.1-7.0 after; chunks were then changed to be edited in place, which I did not time.

## Not built

| Idea | Estimate | Reason |
|---|--:|---|
| `Lazy` accounts | 90 bytes | It adds a dependent cache miss to every request. |
| Encoding an inbox again after each write | 200 bytes | About 400 ns for each update of each replica |
| Idle streams' headers in a `PackedTable` | 130 bytes | A first append would move the header between two tables. |
| A third voter that stores its log without applying it | a third of all | If it wins an election, it must first load hundreds of cells. |

Three copies of the checkpoint alone are 4.3 KB, and the follower index, which it omits, adds 1.2 KB.
