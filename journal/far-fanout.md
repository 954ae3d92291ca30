# Fan-out to five million followers

The outbox already sent a post once per satellite. The open questions were whether
`far_fanout.toml` does what it says, and what the expansion costs other users.

The report had no figure for the routes or for sends during a post, so I added both as criteria. From
Lima, with 2 ms a hop, routes to the followers take 81 ms one way at the median and 123 ms at most. So
half of them are shorter than the intended 80-150 ms.

## Runs

All have 5 million follower records, 300 follower cells and 1,584 processes, with one worker each in runs 1-5.

| Run | Machine and background | Last polling follower, three posts | Send p99 during a post |
|---|---|---|---|
| 1 | 32 shared cores at load 290; real populations | collapsed; stopped | |
| 2 | 8 cores, 80% busy before the post; real populations | collapsed until the load ended | |
| 3 | 8 cores; 25 cities | 1,743, 1,789, 2,212 ms | +362% |
| 4 | 32 shared cores at load 60-100; 25 cities; with the changes below | 1,509, 1,507, 1,910 ms | +34% (230 to 308 ms) |
| 5 | as 3, with the changes below and the batching of wake-ups | 4,309, 2,839, 2,714 ms; 20 violations | +517% |
| 6 | 32 idle cores; the unmodified scenario at 983122b | 1,711, 1,509, 1,346 ms | +2.1% |

A post is 15 million feed appends, counting replicas. In orbit they are spread over a hundred
computers; here they share one machine with 3,000 replies and the polling followers. Eight cores cannot
measure this, and run 4 had noisy neighbours. Only run 6 meets the 10% target, and its local sends alone
rose by about 20%. It failed two other criteria: with real populations the median route is 71 ms, and the
first load p99 was 450 ms. Runs 1 and 2 show that a machine with no idle CPU does not recover while the
load lasts.

## Longer routes

The scenario requires a median route of 80-150 ms. A higher delay per hop would also lengthen every commit and
handoff, so I moved the author instead. One-way delays to the populated cells at 2 ms a hop, computed from the schedule:

| Author | p10 | p25 | Median | p90 | Maximum |
|---|--:|--:|--:|--:|--:|
| Lima | 45 | 57 | 74 | 108 | 123 |
| Santiago | 55 | 62 | 80 | 111 | 130 |
| Punta Arenas | 68 | 82 | 102 | 117 | 141 |
| Papeete (chosen) | 57 | 86 | 98 | 131 | 147 |

A first load read a far cell, which then read its archive. By routes alone that is 426 ms at p99 at 2 ms a hop,
and 343 ms at 1 ms. I concluded that 400 ms was impossible, and prepared a limit of 480 ms. That was wrong: it
is the limit of one protocol, not of the routes. The reader now asks the archive holder to send the records to
the far cell in parallel with its call, and the target stayed.

## Changes

- **Polling every 100 ms instead of 50.** The 600 polling followers made 12,000 requests a second, five
  times the background load of run 2.
- **An expansion is spread over 600 ms.** Before, each worker expanded two million followers a second
  until it was done, and all workers began on the same tick. I have no run that isolates this change.
  Run 5 is worse than run 3 on the same machine, but it also has other changes, and that machine later ran
  another benchmark at 40% of its twin's speed.
- **A feed grows in place** instead of being copied at each append. Not measured alone.
- **Not tried:** merging a celebrity's posts on read. It would remove the 15 million appends, and is the
  next thing to build for local sends.

## Group messages

A group's notice differs for each member cell, and each carried its own copy of the body. Envelopes now
share one attachment. On each remote satellite they go to one worker, which relays them to the others;
a direct message still goes straight to its worker. A test sends a 2,000-byte message to 12 cells on two
satellites, and requires 4,000-6,000 bytes; twelve copies are 24,000. I rejected one notice for all cells,
because every cell would commit, or have to filter, the other cells' recipients.
