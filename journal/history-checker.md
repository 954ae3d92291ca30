# The history checker

## Problem

A five-minute run has 7 million operations at scale 0.01 and 70 million at 0.1, and a quarter of its
feed loads return 20 posts. Every answer should be checked, including under faults, when many writes
have unknown outcomes. The simulator needs the same checks on small histories.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| A linearizability search | Exponential in concurrent unknown writes, and the wrong model: another user's view may lag by 10 s. |
| Checking online, in each generator | A conversation's members are in different generators, and checking would add to the measured latency. |
| Replaying a model of the server | Feed order is arrival order, which a client cannot predict, and the model would share the server's assumptions. |
| Index all writes, then check one account at a time | Chosen. Servers number every entry, so there is no order to search for. |

## Decisions

- **A text is a 32-bit digest of its writer and bytes.** Duplicates are found by matching: each stored
  entry needs its own write with that digest. Equal texts and collisions therefore raise no false alarm,
  and a load generator need not make texts unique.
- **Feed cursors stay opaque.** The checker has the key to decrypt them, but would then trust the positions
  that it is meant to check. The first idea, requiring a post in a page only if it was sent after the page's
  cursor was issued, can never fire: refreshes are 1.5 s apart and the deadline is 10 s. So pages joined by
  cursors form a view, and a post is required if it was sent after an older post of the view had arrived.
  That also covers the 200-entry cap without modelling eviction.
- **Follows and blocks have three values.** A post is required only while a follow certainly held, and foreign
  only while it certainly did not. An unanswered change stays uncertain for ever.
- **Retries merge by key, from the first attempt's start.** Otherwise a late duplicate, whose receipt may name
  the original lease, would look like a write through an old lease.
- **The history declares its final reads**, and a file has an end marker. Skipping the final reads of an
  account or truncating a file cannot pass silently.
- **Feed lag is not time to first sight.** With Poisson loads 1.5 s apart that has a p99 of 6.9 s (computed)
  even if the lag is zero. The checker instead counts the share of loads that lack a post, by the post's age.
  One `dev` run gave p50 444 ms and p99 694 ms from 19,448 pairs, in line with the outbox's two 400 ms ticks.

## Measured

`zimra-bench check` on three real histories, one thread, three times each, on a 32-core AMD EPYC VM with a
load average above 200:

| Operations | File | CPU time | Peak memory |
|---|---|---|---|
| 9,616 | 3.0 MB | 0.034-0.059 s | 13 MB |
| 38,473 | 4.0 MB | 0.078-0.101 s | 19 MB |
| 113,715 | 6.3 MB | 0.153-0.176 s | 17 MB |

The files include the digests of preloaded data. The last row is 1.5 us an operation, which would be 11 s for
7 million (an extrapolation that ignores cache misses). No history of that size had been checked when this
was written.

## What was wrong

The simulator found one false alarm. After follow, unfollow, refresh and follow, the restored posts are at
their old positions, behind that device's cursor, and the checker called their absence a backward read. The
first correction also excused a post that was already late before the unfollow. It now applies to backward
reads alone, and both cases have tests.

That exemption hid a real defect, and went away with it (feed-design.md). Runs on many machines then showed three
false reports:

| Report | Cause | Correction |
|---|---|---|
| A late post as a P3 backward read | The checker took a post's 10 s deadline for the time by which it had arrived. A late post that pushed another off a full page then made that one look lost. | A P3 report rests only on observed arrivals. The same reading found the opposite error: a post that was seen late and then vanished counted only under P5. Both have tests. |
| `UnverifiedWrite` | The final reads were refused under overload. | They repeat until they are answered, and fail the run after 120 s without any answer. |
| P4 `StaleLeaseWrite` | Lease changes carried their hosts' clocks, which drifted by 27-41 ms. | A satellite reports each change's age on its monotonic clock. The poll's start and end then bound it on the checker's clock. Sampling each host's offset would assume that no clock steps between samples. |
