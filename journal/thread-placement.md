# Threads that follow the load

Later changes are in [light-satellites.md](light-satellites.md) and [threads-merge-by-load.md](threads-merge-by-load.md).

## Problem

`worker_count` had no good value. With four workers, `peak.toml` at scale 0.01 used 15.9 cores, against 9.0 with one,
because each worker had its own wake-ups, connections, heartbeats and log syncs. With one, a busy satellite saturated
beside idle cores. Two further mechanisms, the [terminal threads](terminal-threads.md) and a handshake thread, each had
thresholds of their own, counted reads or sockets instead of time, and never gave their work back.

## Options

| Option | Verdict |
|---|---|
| One core, which splits its cells when busy | Not built. Peers address a cell by its worker, and a split would move live tasks and replicas between cores. |
| Cores stay on their threads; only the links are shared | Not built. It adds two wake-ups to each frame of a light satellite, and wake-ups were the cost. |
| A work-stealing runtime | Not built. It spreads a light load over threads, which is the opposite of what is needed. |
| Fixed partitions that move between threads | Chosen |

The links, each worker and two shares of each worker's terminals are *components* with a mailbox each. They use the
mailboxes even on one thread, where a message costs two uncontended locks and no system call. So a move changes only who
polls, and cannot reorder or lose anything. Four details made it small:

- **Each component has its own epoll descriptor, and a thread calls `poll` on those.** A move then registers nothing. The old
  migration of single connections is gone. Nested epoll would take a machine-wide lock at each new connection.
- **The signal is the thread's CPU time.** Wall time would split every satellite of a saturated machine, and so raise its load.
  The price: a thread that gets under 60% of a core never splits, however much work it has.
- **Cores on one thread advance at one `now`,** up to three times in a turn, so a local call and its reply share the round of
  their request. That is safe for read leases, because all of it stems from input received before `now`.
- **A returning component travels through the mailbox of its owner,** so no thread has to know where another runs.

`NodeCore` needed one `unsafe impl Send`. The handshake thread's `unsafe` went away. Three constants replace five thresholds.

Sharing a thread does not make cores share syncs: their timers must coincide too. Heartbeats converge on a grid for each satellite, by
shortening a gap by at most 10%. Rounding to the grid at once would either lengthen a gap, which leases cannot afford, or
count two heartbeats within a millisecond towards a timeout. The grid's index also selects the heartbeats that a standby skips and
those that carry its entries. A commit round of one core is joined by the others in the same turn.

## Measurements

A fresh 32-core virtual machine with 0.02 cores of steal. **Each row is one run**, and old and new builds alternated.
`peak.toml` at scale 0.01, for 25 s:

| Build; workers | Cores | Context switches; syncs; frames; calls, for each operation | Connections opened | Local send p99, steady; at a handoff |
|---|--:|---|--:|---|
| 62807e7; 4 | 15.9 | 9.90; 0.686; 2.73; 0.70 | 13,538 | 38.7; 43.4 ms |
| New; 4 | 10.9 | 4.69; 0.391; 2.88; 0.70 | 5,683 | 38.9; 42.3 ms |
| New; 8 | 11.7 | 4.77; 0.397; 3.90; 0.89 | 5,289 | 40.5; 46.1 ms |
| 62807e7; 1 | 9.0 | 4.55; 0.389; 1.49; 0.44 | 5,764 | 38.1; 39.7 ms |

`busy_failover.toml`, shortened to a warm-up of 40 s and 35 s with the power loss at 15 s. The failed satellite's cells depend on
how long the preload took, so the last two columns compare different failovers.

| Build | Cores | Busiest satellite | Feed load p99 | Local send p99 | Warm-up errors | Elections; stall | Feed load p99 with the fault |
|---|--:|--:|--:|--:|--:|---|--:|
| 62807e7 | 15.1 | 3.74 | 30.3 ms | 64.6 ms | 216 | 314; 1,070 ms | 53 ms |
| New | 11.7 | 3.79 | 15.2 ms | 48.3 ms | 0 | 427; 1,201 ms | 292 ms |
| 3417af4, on a second machine | 14.7 | 3.62 | 36.4 ms | 99.0 ms | 801 | 411; 1,252 ms | 323 ms |
| New, on that machine | 12.3 | 4.13 | 16.2 ms | 50.2 ms, in the busy region | 0 | 425; 1,206 ms | 268 ms |

The first new run met every criterion. The second missed one, with a local handoff penalty of 18 ms. The old builds missed three and five.
I first took the 292 ms for a regression, but the second pair, with failovers of equal size, shows none.

Two runs gave nothing, because their host withheld 7 and 15 cores: the shortened `largest_cell.toml` on the new build, which timed
out, and `peak.toml` without the aligned timers. So **one very large cell is unmeasured, and so is the alignment's own gain**.

## What is left

- **Four partitions still cost 21% more than one** on a light fleet. Wake-ups, syncs and connections are equal. What differs is
  twice the frames, although they share packets, and 60% more calls: each worker has its own heartbeat messages and its own
  outbox batch for each satellite, which the receiver relays between its workers. I did not profile the difference. One
  outbox stream for each pair of satellites is the next step.
- Reads of one cell still use one worker. The links of a satellite use one thread.
- A blocked worker no longer slows its peers through TCP. Its mailbox drops frames beyond 16,384 instead.
- A real run on the shared development machine, at a load average over 200, did not finish its preload, even on the old build.
