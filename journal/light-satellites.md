# What four workers cost a light satellite

## Problem

With default settings, `peak.toml` at scale 0.028 served 3,200-3,600 operations per core-second, against 4,700-4,900 for 0.3.0 with
one worker. The goal was that four workers on [one thread](thread-placement.md) cost what one does.

**That goal was not met.** A light satellite became 11% cheaper, and sends about as many frames as with one worker. But one worker
gains from most of the changes too, so four still cost 13% more than one, against 15% before.

## Designs that were not built

| Design | Why not |
|---|---|
| One core that gives partitions to new cores when busy | It is the only design that removes the whole difference. But tasks, event streams and the post cache belong to a core, so a split would cancel or lose them just as the load rises. |
| A satellite chooses a worker when it creates a replica | Nothing moves, but the choice follows the load three leases late. Promises would be between arbitrary pairs of engines. |
| A table by population, with one worker in sparse regions | A crowd in such a region would have one worker. |
| Heartbeats and promises shared by all engines | It puts read leases behind a lock, and a blocked worker would keep its leases. Answering heartbeats took 0.017 cores with four workers and 0.012 with one, of 1.35. |
| The worker of a cell's H3 parent, so that more sends stay within one | The 30 cells around Delhi would use two workers, and the fullest worker of 350 cells would have 122 instead of 89. |

## Method

Single runs of the fleet differ by more than any of these changes. So all variants ran **at the same time**, each as a small cluster:
32 satellites, orbits too slow to hand off, 880 cells in eight cities, 3,900 operations a second for 20 s, and data in memory. The machine
was a quiet EPYC with 32 cores. Each row adds one change to the row above.

| Change | Cores, three runs | Mean | Frames; context switches; syncs, for each operation |
|---|---|--:|---|
| cc52f09 | 1.00, 1.03, 1.08 | 1.04 | 1.58; 1.91; 0.240 |
| One epoll instance for each thread; idle endpoints are not searched or locked | 0.99, 1.00, 1.03 | 1.01 | 1.64; 1.90; 0.243 |
| The timer follows a cancelled deadline | 0.95, 1.02, 1.03 | 1.00 | 1.59; 1.91; 0.243 |
| No wake-up for a sync that nothing waits for | 0.93, 1.01, 1.04 | 0.99 | 1.57; 1.87; 0.241 |
| One frame for all workers of a peer | 0.94, 0.98, 1.06 | 1.00 | 0.73; 1.89; 0.243 |
| The thread's CPU clock is read only when due; exact buffer sizes; no path built for each sync | 0.92, 0.96, 0.99 | 0.95 | 0.72; 1.74; 0.240 |
| Code in huge pages (reverted) | 0.90, 0.99, 0.99 | 0.96 | 0.72; 1.77; 0.240 |
| A due round waits for no shared sync (reverted) | 0.92, 0.97, 1.02 | 0.97 | 0.73; 1.80; 0.253 |
| `codegen-units = 1` | 0.90, 0.92, 0.96 | 0.93 | |
| Also fat LTO (not kept) | 0.89, 0.92, 0.94 | 0.92 | |
| Also `opt-level = "s"` (not kept) | 0.88, 0.93, 0.98 | 0.93 | |
| One worker: cc52f09 | 0.86, 0.93, 0.92 | 0.90 | 0.68; 1.90; 0.246 |
| One worker: the eighth row | 0.83, 0.85, 0.89 | 0.86 | 0.68; 1.81; 0.253 |

A difference under 0.03 cores proves nothing. Both reverted changes are in the history of main.

## The fleet

`peak.toml --scale 0.028 --duration 24`, with a warm-up of 40 s and no fault. **Each row is one run**, and only rows of one machine compare.
The wait is the time for which the machine's cores waited for its host.

| Machine | Build | Wait, s | Cores | Mean sync, ms | Local send p99; feed load p99, ms | Missed targets |
|---|---|--:|--:|--:|---|--:|
| A | The eighth row | 2 | 18.9 | 1.5 | 56; 23 | 2 |
| A | The same with one worker | 4 | 16.8 | 1.5 | 47; 15 | 0 |
| A | Fat LTO | 3 | 20.0 | 2.0 | 79; 36 | 6 |
| B | All kept changes | 19 | 19.7 | 1.9 | 921; 625 | 13, and a broken promise |
| B | The same with spread ticks | 4 | 19.5 | 2.1 | 103; 27 | 5 |
| C | All kept changes, and main's shared steps and slowdown | 1 | 17.8 | 1.3 | 48; 15 | 0 |
| C | The same with spread ticks | 70 | 17.9 | 2.6 | 56; 22 | 1 |

The broken run had 164,000 errors in its warm-up; I did not print which promise it broke. Two more runs on C, with waits of 300 and 415 s,
failed in their preload.

On A, four workers made 38,200 calls a second and one made 22,800. Outbox calls are 8,400 of the difference. Syncs and wake-ups were equal.
So what remains of the workers' cost is probably calls, and four copies of each cache and peer table. The other 2.6 cores over 0.3.0 are not the workers', and
were not measured apart.

## Wrong guesses

- **I expected the frames to be the cost.** Halving them saved nothing measurable. They already shared their packets and TLS records.
- **I expected two fewer wake-ups for each commit** from the timer and the unawaited sync. The small cluster shows 2% fewer context switches at most,
  presumably because its threads wake every 3 ms anyway.
- **I nearly skipped the CPU clock,** which had 0.5% of the profile. Its row has the largest gain, and 8% fewer context switches. My explanation, which I did not
  check: reading that clock updates the scheduler's accounting, which can preempt the thread.
- **Huge pages for the code** saved 9% and 4% in two runs on a busy Xeon, where `smaps` showed 14 MB mapped. I did not check the mapping on the EPYC.
- **Spread ticks** gave each satellite its own phase for the outbox, so that a machine's satellites do not all commit notices at once. Neither pair was
  undisturbed, they showed no gain, and the feed lag p99 rose from 694 ms to 867-1,084. Not kept.
- A build without LTO seemed to show that one worker costs 39% more than in 0.3.0. With LTO, and frame pointers only in the new build, two runs gave 10% and 19%.

## Splitting in two

A burst of 13 ms gave every worker a thread. On 11 hosts at scale 0.2, those threads then used 0.15-0.25 cores each, which is too much to merge again.
A busy thread now gives away half of its workers, and a thread with more workers merges at a proportionally higher load. Its own gain was not measured.

A move now registers each socket with the new thread's epoll instance, 1,024 in a turn. That cost was not measured either.

## Larger loads

`busiest_satellite.toml` ran twice at its full size, with four workers.

| Build | Steal | The holder's cores; MB | Local send p99; feed load p99, ms | Errors | Promises |
|---|--:|---|---|--:|---|
| That of machine B, with spread ticks | 0.03 | 6.5; 10,500 | 104; 43 | 0 | kept |
| cf98c06 | 5.1 | 6.8; 10,602 | 2,777; 1,852 | 569,894 | 771 writes unanswered for 2 s |

The first run's latency is not diagnosed. At scale 0.05, one run of `peak.toml` on cf98c06 failed in its preload without steal, when an import timed out.
