# A plane's recovery announced itself in one burst

## Problem

Each recovered cell [tells every other cell](bugs/cells-disagree-after-a-recovery.md). A plane of the full fleet has up to 750 cells, which makes 12 million notices, and all were sent at once.
In [one run](standby-copies.md#on-real-processes), a write in another city took 4.1 s meanwhile. That write was never traced, so the announcements are only its probable cause.

## Options

| Design | Judgement |
|---|---|
| Relay cells forward one notice for the whole set | Not built. It alone removes the quadratic work, but needs a new logged command, and an unavailable relay stalls its share. |
| A cell without state that concerns the recovered one skips the notice | Not built. The test needs a confirmed lease and a visit of the whole state, and with real populations most cells have such state. |
| A rate limit for each sender | Not built alone. Senders start at different times, so a cell would visit its state once for each. |
| **One tick in 20 for each destination, the same for all senders** | Built. A cell commits at most one group of commands in 8 s. |
| **A quota for each worker and tick, which shrinks with the square of its queue delay** | Built after the phases alone had collapsed. |

Up to 256 waiting announcements of a cell leave at once, so small clusters are unchanged. On large ones, a cell learns of a recovery up to 8 s later, and more while CPU time is short.

## Measurements

The cluster has 528 satellites in 22 planes, 11,758 cells and 80,000 idle accounts, with its data in memory. A plane with about 850 cells is destroyed and recovered, which makes 10 million notices.
Five other cities post ten times a second through terminals with the default timeout. Each row is one run, on a machine with a load average of 80-190.
**The runs got different CPU time, which may explain more than the builds do.** The counts omit satellites that answered no status request.

| Build | Cores used | `zimra recover` | Healthy after | Failed notices | Errors in Dhaka, Delhi, Paris and Jakarta; longest answer |
|---|--:|---|---|--:|---|
| Unpaced | 3.4 | Fails: 15 cells left after 36 s | Not in 116 s | 100% | 273 of 881; 1.97 s |
| Phases | 4.5 | 22 s | Not in 99 s | 97% | 98 of 1,092; 1.90 s |
| Phases | 3.5 | Fails: 4 left after 42 s | Not in 60 s | 100% | 72 of 737; 1.86 s |
| Phases and quota | 8.1 | 20 s | 67 s | 8% | **0** of 1,312; 0.47 s |
| Phases and quota | 3.7 | Fails: 82 left after 39 s | Not in 152 s | 56% | 372 of 1,767; 1.89 s |

## Open

- The work is still quadratic. The run that became healthy sent 15 million notices, including repeats after handoffs, and used 550 core-seconds in all. Its profile was not taken; that of a failed run is flat.
- On 4 cores the recovery still saturates the machine. Retries are not paced: each destination has its own window, so a cell repeats all its failed announcements at once.
- These runs preceded the fix of [notices that went to the retired plane](bugs/notices-went-to-a-retired-plane.md), which may explain some failures.
- The `full` profile has not been recovered on a quiet machine since this change.

The tests are `recoveries_of_many_cells_reach_each_other_cell_together_and_load_every_tick_alike` and `announcements_slow_down_while_cpu_time_is_short_and_end_within_a_period_afterwards`.
