# Where a busy cluster's CPU time goes

## Problem

[The first changes for cost](first-cost-round.md) lowered no CPU time, because none was measured before it was kept. This round began with a workload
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

## What failed

- **Clearing `TCP_QUICKACK` after a slow reply.** Half of `recv`'s time is acknowledgements, and I took them for the end of Linux's delayed mode. They stayed at 2% of the profile. My explanation
  is the kernel's rule that acknowledges every second small segment when it is read. Only reading with `MSG_PEEK` would avoid that, for one more system call; not built.
- **Much larger thread caches in jemalloc** lowered its share from 4.9% to 3.7%, and left the total unchanged: 7,521 against 7,525.
