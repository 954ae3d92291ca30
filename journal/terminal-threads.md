# Terminal threads: more capacity for one cell

## Problem

A cell runs on one worker. In the largest cell, 32,600 operations a second kept that worker 82% busy, and 93-97% while
it warmed its successor. Any other load on the machine then became a backlog. That is probably the cause of the latency
bursts that `overload.toml` showed about 20 s before each handoff, because warming starts 27 s ahead.

A profile of the worker by symbol had looked flat. Summed by layer it was not: about 21 points of the 82 were reading
terminals (`recv`, `epoll_wait`, TLS, decoding), and about 10 were encoding and handing over replies.

## Options

| Option | Verdict |
|---|---|
| Serve reads from several threads | Not built. It needs a concurrent cell state, and a lease check on every thread. |
| The worker and a second thread split each turn's sockets | Not built. It moves only half of the reading, and the worker waits for the helper. |
| io_uring with multishot receives | Not built. The kernel's time is spread over TCP's own functions, so I estimated a gain of 4 points. |
| Read ahead on the writer thread | Not built. The fair queue and the read budget would then live on two threads. |
| Move whole connections to endpoints on other threads | Chosen (f370ea6) |

The chosen design reuses the event loop, the pacer, the fair queue and the budgets unchanged. It also deleted the writer
thread and the lock around every TLS session. Three details matter:

- A channel of one batch is the back-pressure. Input that the worker cannot take still waits in the kernel, and each
  frame carries its whole wait, so admission control sees what it saw before.
- Replies travel by value and come back to the worker to be freed. The writer thread had shown that freeing on the other
  thread defeats both allocator caches.
- Two threads, because the work that moved is about 75% of a core. One would saturate before the worker.

## What each step gave

These are single runs of the shortened `largest_cell.toml` on a machine with a load average of 22-40. The shares of a
core are stable between runs; the latencies are not. docs/performance.md has alternating runs on an idle machine.

| Step | Worker | Its other threads | Feed load p99 |
|---|--:|--:|---|
| Version 0.2.0 | 82% | 35% | 684 ms, while the host withheld 2 cores |
| Terminal threads | 49% (57% while warming) | 74% | 15-19 ms in most half seconds, 51 ms in that of the handoff |
| Connections move when they open; earlier settlements (6f86f35) | the same | the same | 26 ms over the run, with a handoff penalty of -7 ms |

So it moves work and saves none: the holder's total rose by about 0.06 core, which is the wake-ups.

**I had overestimated the problem.** The alternating runs on an idle machine showed that version 0.2.0 already met the latency
targets there. All its earlier figures came from a machine whose other jobs made every cache miss slower. What the threads
gain is slack, and a handoff penalty of 1-4 ms instead of 9-12. They cost the holder 0.1 core, and the median of operations per
core-second fell by 3%. In `zimra-bench compare`, unbatched pages fell from 69% to 64% of the bare socket, and batched
pages from 138,000 to 112,000 per core-second, in runs that were not alternated. Tail latency comes first, so they stay.

The handoff's 51 ms came from 140 ms in which the new holder's worker never slept. Its samples, in order, showed two
causes. It first sent again up to 1,024 outbox entries that were delivered but not settled. Then it did all socket work
itself for 80 ms, because a saturated worker makes few reads and so was slow to count as busy. A handshake now counts as 40
reads, so a large cell's connections move seconds before the handoff. The two fixes were not measured apart.

## A metastable failure that the tests had missed

In one run a short shortage of CPU time caused 817,000 errors over 40 s, long after the shortage had ended. The profile
showed the holder's terminal threads idle and the *next* satellite's busy, so the clients had left:

1. Peers have a larger read budget than clients. In a backlog, a request through another satellite was answered sooner
   than a direct one, so the clients suspected the holder.
2. They moved 38,000 event streams to the next satellite, where each became a long poll of one second.
3. About 35,000 polls a second kept the holder saturated, which is step 1 again.

Two changes break the loop. A worker with many polls makes them longer, up to 4 s, and client input that has waited 300 ms
is read four times as fast. The cost is that a lost poll can then delay an event by 4.6 s instead of 1.6 s. The steps above
are inferred from counters and profiles. I did not reproduce the original trigger. Pausing the owner of 30,000 sessions for
3 s also sends all its clients away, and they came back:

| Build, one run each | Longest stall | Writes unanswered for 2 s | Normal again after |
|---|--:|--:|--:|
| Longer polls | 4,104 ms | 258 | 5 s |
| Also the faster reading, the handshake thread and the [failover period](many-machines.md) | 1,757 ms | 0 | 5 s |

That is still over the target of 1.5 s for a cell of this size.

## What is left

- After 30,000 sessions reconnect with five queued writes each, the worker has an estimated 5 s of work, and about 60% of
  its time is spare. Recovery therefore takes about 8 s. By the same estimate, a third of it is the sessions' conversation lists,
  whose last messages come from the archive.
- jemalloc takes 4% of the worker's time in a steady load and 9% in such a burst, mostly to refill its thread cache from
  many partly used slabs. Larger slabs would help, but [cost an idle satellite memory](bounded-state.md). Not tried.
- **The whole `overload.toml` broke P5**, which version 0.2.0 had kept on another machine. For 27 s at five times the peak,
  a handoff included, the send p99 stayed near the 2 s retry period. Steal then rose from 0.2 to over 5 cores, a worker's turns took up
  to 371 ms, and the p99 rose to 10 s. The stall outlasted the steal by about 10 s, until the overload ended. There were 1.3 million
  `unavailable` signals, so the clients had probably left again: longer polls did not remove step 1 above. Three changes of this
  version could make that worse, and none is excluded. Streams now leave a suspected satellite at once, events no longer postpone a
  hedge, and any suspicion raises the backlog limit to 1,200 ms. But neither a pause of the owner nor busy loops on every core reproduced
  the stall with the city alone, and 0.3.0 served 10-23% more than 0.2.0 there. Steal differs from both: it is invisible to
  the run queue delay, from which workers learn that they are short of CPU time. Reading it from `/proc/stat` is untried.
