# The second changes for cost, and two defaults

## Problem

[The first changes](first-cost-round.md) did not lower a fleet's CPU time, and left three questions: whether busy satellites had become slower,
and the defaults of `request_interval_ms` and `owner_resolution`.

All runs are of `cargo build --release` on quiet 32-core AMD EPYC machines, unless a row says otherwise. A letter names the machine. **Compare only rows of one machine:**
0c4d2b8 served 87,300 operations a second in `hot_cell` on machine A, and 114,600 on an earlier one. Steal was under 0.1 cores, and P1-P5 were kept, unless a row says otherwise.

## Fleet against 0.5.0

| Three alternating runs | 0.5.0 | e9a4361e | The same, [profile-guided](../journal/profile-guided-build.md); one run |
|---|--:|--:|--:|
| Operations per core-second | 2,909, 3,150, 3,155 | 2,843, 2,828, 2,861 | 3,183 |
| Local send p99 during handoffs, ms | 91, 73, 70 | 60, 60, 60 | 57 |
| Feed load p99, ms | 75, 38, 30 | 31, 32, 30 | 28 |
| Context switches; syncs an operation | 2.8; 0.23 | 3.4; 0.33 | 3.5; 0.33 |
| Steal | 0.24, 0.01, 0.01 | 0.01, 0.02, 0.01 | 0.03 |

**The ordinary build serves 10% fewer operations per core-second than 0.5.0,** by the medians, and the ranges do not overlap. It has more context switches and syncs an operation; their cause was not isolated.
The profile-guided build gained 12% over it. 0.5.0 was not built that way.

Memory was 16.4 GB in all four runs, and 17.1 KB an account above an empty cluster: cell state 7.0 GB, allocator 3.5, logs 1.5. Before standby copies, logs took 0.1 GB of memory,
and 6.4 KB an account on disk, now 8.1. One sample of `FilePmdMapped`, near the end of a run, was 0, so the code's huge pages probably had no effect on this machine.

On the same machine, one run each:

- `peak.toml` passed with 1,687 operations per core-second, a handoff send p99 of 63 ms and a feed load p99 of 23.6 ms. No run isolates the cost of standby copies or of the new features.
- `hot_post.toml` stored 600,000 likes with a p99 of 35 ms and no error, while the cell's send p99 rose from 30 to 34 ms. It failed two criteria: a far send's handoff penalty of 33 ms, and a feed load p99 of 25.5 ms.

## `request_interval_ms` stays at 7

| `peak.toml`, 40 s, alternating | 7 | 0 |
|---|--:|--:|
| Operations per core-second | 1,598, 1,469, 1,591 | 1,578, 1,525, 1,552 |
| Feed load p99, ms (limit 25) | **25.3, 26.2,** 24.7 | 23.9, **25.2,** 24.3 |
| Handoff send p99, ms | 59, 66, 65 | 63, 63, 65 |

The first pair is of cee95aa9, and the others of cc223d98 on machine D. At this load the interval saves no CPU time and adds about 1 ms to a feed load. The guess that 0 always passes was wrong.
At twice the load, 7 served 5% more per core-second with a lower feed load p99, in the one pair of the earlier entry. It stays, because capacity is the larger miss. That evidence is weak.

## `owner_resolution` keeps its default

A value of 3 lowered the handoff send p99 from 59 to 52 ms, in single runs on different machines. It also hands off a whole zone at once, and `phase_offsets` promises to spread a city's handoffs.
No latency would change that decision, so it was not measured again.

## Other runs

| Machine | Build | Scenario | Result |
|---|---|---|---|
| A | 10207dd0, frame pointers, profiled | `gateway_tenth`, scale 0.04, 30 s | Overloaded: 67,650 operations a second on 21.6 cores, 930,000 errors, no election, 6,190 violations of P5 |
| A | The same | `busiest_satellite`, 30 s | 6,684 operations per core-second, send p99 374 ms, 602 errors, 31 GB |
| A | 0c4d2b8 | The same | 7,476, 240 ms, no error, 41 GB |
| A | 10207dd0, frame pointers | `hot_cell`, 2.5 of steal | Goodput 71,300 at 3 times the peak and 80,100 at 5 times |
| A | 0c4d2b8 | `hot_cell`, 0.2 of steal | 81,700 and 87,300 |
| B | 55ffe69d | `busiest_satellite`, 60 s, 4.8 of steal | 1.1 million errors, 42 late writes. Each of the four workers used 0.83 cores. |
| B | 55ffe69d | `regional_reconnect`, 0.7 of steal | Passed. The last of 526,050 queued writes took 16.1 s. |
| B | 55ffe69d | `stale_owner` | No error. Send p99 62.7 ms and feed load p99 30.1 ms missed their limits. |
| C | An experiment that never stretches polls | `busiest_satellite`, 40 s | 8,120 operations per core-second, send p99 274 ms, no error |
| C | The same executable, stretching them as usual | The same | 8,414, 380 ms, no error |
| C | 54d4cad8 with likes in the generator | Fleet | 2,591 operations per core-second, handoff send p99 64 ms, 19.2 GB, 20.7 KB an account |
| D | cc223d98 | `starved_machine` | No election; 66,145 violations of P5, nearly all late writes; goodput 3,962 during the shortage; 20,826 unexpected errors; 233,000 new connections |
| D | cc223d98 | `busiest_failover`, 50 s, 0.2 of steal | No failed write; a stall of 4.8 s; send p99 466 ms; 10,098 errors in the warm-up |
| D | cc223d98 | `gateway_tenth`, scale 0.03, 30 s | 73,300 operations a second on 22.1 cores, no error; handoff send p99 150 ms, feed load p99 91 ms |

The busiest satellite's runs had a warm-up of 70 s. Machine A's pairs do not settle whether busy satellites became slower: one had frame pointers and a profiler, and the other had steal.

## What limits the share of the peak

In the overloaded run at scale 0.04, the satellites' 21.6 cores were spent as follows.

| Work | Cores |
|---|--:|
| Waiting for, reading, writing and closing connections | 8.0, of which `sendto` 2.6 and closing 0.8 |
| Handling peers' frames | 3.3 |
| Tasks: requests, calls and the outbox | 3.0 |
| The log's writer | 1.4 |
| Applying commands, partly within the rows above | 1.2 |
| Clearing huge pages | 0.5 |

Overload still raised the calls an operation from 0.44 to 0.81. The state machine is about a twentieth of the cost, so the remaining gain is in fewer frames and connections.

## Routes

`zimra-bench routes --samples 11` ran on machine C. One round trip took 14 ms. The slowest three routes hash a password: sign-up 129-170 ms, sign-in 69 and a password change 45-48.
The next are following at 42-45 ms, deleting a message at 36-37, and a large page of notifications at 33. None was changed.
