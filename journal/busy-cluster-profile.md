# Where a busy cluster's CPU time goes

## Problem

[The first changes for cost](first-cost-round.md) lowered no CPU time, because none was measured before it was kept. The next changes began with a workload
that fits eight cores, and with call graphs.

## Method

One owner with one worker holds 80 cells, with 150,000 accounts and 15,000 sessions: 12,300 operations a second of the peak's mix, or about an average owner's
load at the whole peak. The `dev` profile has 31 further satellites for its followers and its archive, and no handoff falls into the 12 s of measurement.

The other 24 cores of the machine were compiling, and one build varied from 5,950 to 8,030 operations per core-second between runs. So **the two builds of each comparison ran at the same time**,
each as its own cluster. Two clusters of one build differ by up to 2%. All builds have thin LTO, 16 code generation units and frame pointers. Each pair ran once.

## The profile

| Thread | Share | Largest parts, as shares of the whole |
|---|--:|---|
| The holder's worker | 31% | Tasks 13, feed loads 5, applying 5, the engine 3 |
| Its terminals | 20% | The kernel 12, TLS 4 |
| Two followers | 16% | Applying 8 |
| The other satellites, and the archive's threads | 17% | Wake-ups, and 1.6% of the operations that read the archive |
| Logs | 10% | Each sync is three requests to the disk, on a file system without a journal. |
| The holder's links | 5% | |

No function of Zimra has more than 1.2%. What is common to all parts is that a thread sleeps or serves other requests in between, so that it finds neither its data nor its code in the cache.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| [Our own TLS records](tls-records.md) | 3.7% more operations per core-second | 170 lines of security code |
| Read tickets wait in order of creation, and are checked when a response covers them. Before, every commit and every new read caused a scan of all groups. | The core's scans fell from 2.1% to 0.7% of the profile. The engine's had 1.0%. | A read that a commit confirms may wait for its response too, which takes no sync. |
| Small blocks move without jemalloc's `realloc` | From 2.1% to 1.0% of the profile | A rare copy that was not needed |
| A thread keeps its scheduler statistics open | From 0.3% to 0.1%; they had 2% of the idle satellites of `full` | One file descriptor a thread |
| The last three together | 6,503 to 6,843 operations per core-second, or 5.2% | |
| [A profile-guided build](profile-guided-build.md) | 21% here, and 25% on light satellites | Only `scripts/build-optimized` has it. |

## What failed

- **Clearing `TCP_QUICKACK` after a slow reply.** Half of `recv`'s time is acknowledgements, and I took them for the end of Linux's delayed mode. They stayed at 2% of the profile. My explanation
  is the kernel's rule that acknowledges every second small segment when it is read. Only reading with `MSG_PEEK` would avoid that, for one more system call; not built.
- **Much larger thread caches in jemalloc** lowered its share from 4.9% to 3.7%, and left the total unchanged: 7,521 against 7,525.
- **Running each task while its data is in the cache.** The tasks of commits ran before the turn's feed loads, and a request's task right after its prefetch. That gave 8,999 against 8,976.
- **Starting a request's next round when the last one commits,** instead of 5 ms after it. Owners of 1,250 operations a second sync up to 230 times a second, and I blamed that delay. Three
  simultaneous clusters had 0.26 syncs an operation before, 0.25 with a limit of 10 ms, and 0.23 when no round started before the last had committed, for at most 12 ms. Their 2,435, 2,449 and 2,489 operations per
  core-second are within the noise, and sends were no faster.
- **Splitting a thread after 60 ms at full load instead of 13.** Such owners split only once in 12 s, so there was nothing to gain: 2,672 against 2,625.

## Stretched polls

A light thread waits for a core about as long as it runs, even if the machine is 40% idle. So the links of a busy satellite reach the slowdown of 2 at which a thread polls less often, although that
saves little there. These are `busiest_satellite.toml` on a quiet 32-core machine, **one run each**, with the first four changes above and without an error after the warm-up.

| Polls | Operations per core-second | Local send p50; p99, ms | Feed load p50; p99, ms | Confirmation p99, ms |
|---|--:|---|---|--:|
| As they are | 8,414 | 46; 382 | 25; 263 | 49 |
| Never stretched | 8,120 | 45; 275 | 25; 154 | 33 |

So stretching may be a third of the tail, and the target of 80 ms is missed without it too. A saturated machine [needs it](slowdown.md), so it stays. Stretching only while few cores are idle is not built.
In a run with steal, each of the owner's four workers used 0.8 cores, which leaves no room for a burst.
