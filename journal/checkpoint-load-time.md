# Loading a checkpoint in half the time

## Problem

Every handoff loads a cell on a new voter. In a run of a quarter of the peak, `Feeds::insert_feed` was the largest symbol of Zimra, with 1.9 of 124 cores: about 130 ns for a follow.

## Causes

| Cause | Share of loading 20,000 feeds | Change |
|---|--:|---|
| A bucket of the follower index that reached 512 edges read all their feeds, to count each author's followers. Most replicas never use a count. | 21% | It does that at 8,192 edges. Below, a count reads the feeds, with prefetching. |
| Two passes over a feed's sources, through chains of iterators | about 30% | One loop |
| Nearly every bucket was copied for its first slot of over 8 bits, and for wider indexes. | about 5% | Buckets start with 10 bits, and a large cell's with 5 bytes an edge. |

## Results

`cargo bench -p zimra-social --bench feeds`, without LTO, with both builds running at the same time on a shared machine. The three changes were measured only together.

| Accounts | Load of an account before, us | After | A notice before, us | After |
|--:|--:|--:|--:|--:|
| 200, three pairs | 6.5-9.7 | 3.7-5.9 | 0.7-1.1 | 0.8-1.5 |
| 2,500, three pairs | 9.8-14.0 | 4.4-5.0 | 1.0-1.1 | 0.9-1.0 |
| 50,000, means of eight pairs | 14.9 | 8.8 | 1.94 | 2.08 |

**In a large cell a notice costs 7% more**, because the test whether its author has over 128 followers now reads that many feeds. In the benchmark's model of the peak, that
adds 0.4 cores, and loading saves 3. A change of a follow reads up to 8,192 feeds on each replica, where it read 512. I did not time that.

A `PackedTable` also grew each chunk entry by entry, with about eight copies. It now allocates a chunk once. That was not timed alone; with it, a whole account of
`--bench memory` loads in 4.8 us.
