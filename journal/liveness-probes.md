# A starved holder looked dead

## Problem

`starved_machine` had 11,000-25,000 elections although no satellite failed. The reproduction has the same density: 200 satellites, 1,200 cells
and 6,000 operations a second, confined to one core for 20 s, with their data in memory. Each figure is one run on a machine that was also compiling.

A trace of late turns showed why no timeout helps. The scheduler gives every thread the same share, so the light satellites stay prompt, and the
few busy ones get a fraction of their need. Of the turns that were over 400 ms late, the median was 1.0 s, the p99 5.8 s and the maximum 8.9 s.
P5 allows a failure timeout of 1.6 s. A run on a busy disk showed two more causes: holders that resigned for a late sync, and transfers that expired.

## Options

| Evidence of life | Judgement |
|---|---|
| The kernel's acknowledgements | Not built. A paused process has them too, and so has one behind an emulated cutoff. |
| Only the observer's own stall | Not built. It would postpone the failover of a dead holder for as long as the shortage lasts. |
| A reply from the links' thread | Not built. It shares its thread with the workers until they are busy, which a starved thread never seems to be. |
| A second TLS connection | Not built. Thousands of handshakes would start with the shortage. |
| A thread that only answers UDP probes | Built; [the rules](../docs/overload.md#failure-detection). It costs a thread and two sockets, and no wake-up while heartbeats arrive. |

An answer counts only if a late, runnable thread explains the silence. Otherwise a blocked worker, or a broken TCP path, would keep its leases for ever.
A prober with spare CPU time still elects after 1.6 s, because a holder with longer turns can neither serve nor transfer.

## Results

| Build | Elections | Other |
|---|--:|---|
| Before | 454 | A generator failed before the end |
| The thread answers probes and passes replies to the workers | 52, 64 | |
| One probe for all workers, replies on a second socket, a cached verdict, no lock | 32 | |
| The shortest time slice, and 1.6 s from each answer instead of 0.7 | 10, 11 | |
| The same, without writes to a shared log file | 0 | 10,148 violations |
| The final code, with clients that keep the excess | 0, 0 | 571 and 1,167 violations; no lease was given up, and no error from 6 s after the shortage |

On a quiet 32-core machine, one run of `starved_machine` at 964eba2a had no election and 56,000 answered probes. It still failed: 8,881 violations, 2,030 errors later than
6 s after the shortage, and a send p99 of 423 ms then. Two workers gave up their leases, where 42 had before. `starved_owner` passed, with a p99 of 88 ms.

## What failed

- **The first responder starved itself.** Each worker probed every 100 ms, and each probe read `/proc`. A tenth of the traced replies took over 1.8 s.
- **Workers were blocked, not runnable.** Their `wchan` was `ext4_buffered_write_iter`: a satellite had lost its core inside a write to the log file that all share,
  and held its lock for up to 4 s. The writers were the warning about a slow turn and my own trace. That warning now allows for the slowdown.

## Second round

- **A hung holder kept its leases.** Any reply counted while the prober was starved, and one starved runner excused a blocked one. Each runner now publishes its next timeout, and a satellite
  with an overdue runner that needs no core does not reply. A reply without starvation counts only while the prober's links are unread. Unit tests show this; no real process was made to hang.
- **Three probes could outlast the longest failure timeout**, if the follower had few turns. They no longer do.
- **The read lease lapsed in every long turn**, which caused the 1.4 million stale-lease refusals, and ran handlers again. Reads are confirmed without a clock, so a holder now serves until it resigns.
  The lease still decides whether it answers a client's probe, which keeps the failover after a cutoff short.

## Open

- A holder whose turns take seconds keeps its leases, but answers late. The 1,167 violations were all of P5: 1,090 late answers, 76 late deliveries and one late feed entry.
- Before Linux 6.12 the responder waits for a whole round of the run queue. That was not measured.
- A holder that is starved without a break, and whose TCP path alone is cut, was not replaced by followers that are starved too. That is [fixed](bugs/probes-excused-a-cut-path.md).
