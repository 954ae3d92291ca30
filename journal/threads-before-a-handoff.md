# Threads before a handoff

## Problem

A [divided zone](divided-zones.md) had a send p99 of 148-195 ms around a handoff, and 62-86 ms outside. Its successor followed the logs with all four workers on one thread, and split only once that was busy.
In a trace, the first turn took 46 ms for all four workers. Two of them got their leases after 52-55 ms, each had a thread after 90 ms, and the last terminals left after 195 ms.

## Change

A thread's load now includes a forecast (`runner/forecast.rs`). Every 500 ms, a worker reads the commit indexes of the cells whose tenure here starts within 4 s, or started less than 4 s ago. Each entry counts as 250 µs.
The thread splits for as long as that alone would make it busy, and no thread merges into it meanwhile. A thread under 3% of a core takes no samples.

| Option | Verdict |
|---|---|
| Split all the way at the first busy sample | Not built. The first turn would still serve four workers, and every burst of a light satellite would start nine threads. |
| Multiply the follower's own load | Not built. A satellite that holds a heavy zone would split for each light cell that arrives. |
| The holder sends its load | Not built. It is exact, also for cells that are mostly read, but needs a new message. |
| **The rate of the log** | Chosen. It is local to the driver. |

My first version sampled when the mean load was due. Each arriving connection and each split restarts that second, and one run split only 191 ms before the handoff. With their own interval, two runs split 3.1 and 3.4 s before it.

## Measured

Each row is **one handoff** of `hot_zone.toml` at its plain peak, built without LTO, on a 32-core virtual machine with steal time. To run two clusters side by side, the pairs have a quarter of the accounts, with all sessions and requests.

| Run | Variant | Send p99 in the handoff; outside, ms | Feed load p99 in it | Median pause | Delivery p99 |
|---|---|--:|--:|--:|--:|
| First pair | No forecast | 143; 86 | 107 | 51 | 121 |
| | First version | 84; 93 | 58 | 4.4 | 126 |
| All accounts | No forecast, an earlier run with two handoffs | 173; 79 | 123 | 30 | 122 |
| | First version, partly under `perf record -a` | 104; 81 | 67 | 4.7 | 129 |
| Second pair, with bounded turns | **As it is now** | 94; 79 | 53 | 4.5 | 122 |
| | With counts updated in steps | 95; 78 | 58 | 4.7 | 126 |

The first pair began as three clusters, which exhausted the machine's threads, so satellites failed to start and the third run ended. The last row had 16,666 errors in its warm-up, while the other cluster started.
The present version has not run with all accounts, and I did not measure a light fleet.

## What did not help, and what is left

- **Each worker's first turn as the holder takes 12-17 ms,** and 20-29 ms with all accounts. I suspected `update_earlier_copies`, which looks up as many as 16,384 posts for each cell. In steps of 128, three workers still took 10-15 ms
  and the p99 stayed, so I dropped that. The cause is unknown: my profile missed the handoff.
- **Event streams are unchanged.** They move evenly over 4 s. The variant that began a second later was the third cluster, so it has no result.
- The forecast sees only writes, and only scheduled owners. A cell that is mostly read, a failover and a handoff more than 4 s late still split after they are busy.
- Threads of terminals have no forecast. They stay away from their workers, but may merge with each other before the handoff.
