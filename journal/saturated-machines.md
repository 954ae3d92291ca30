# When a whole machine is saturated

Admission control protected one worker thread. When a machine ran out of CPU time or packets, goodput fell
to almost nothing and stayed there. It took three fixes, and after each of the first two I believed that I
was done. Every figure is one run unless two are given, and each fix was measured as a whole.

## 1. The waiting was invisible

A worker measured only its own read queue. On a saturated machine, requests wait in run queues and packet
queues instead.

| Signal | Judgement |
|---|---|
| Kernel receive timestamps | Not built: they miss the network's queues. |
| Commit latency | Not built: one slow disk would refuse requests that the other two replicas can commit. |
| Latency of calls | Not built: a quiet worker's only call may be a slow archive read. |
| Heartbeat round trips beyond the route's, least of all followers | Built. It is the delay that ends leases, and a satellite that is cut off has none. |

The refused share rises in proportion, because one threshold would make all workers of a machine stop and
start together. Refusing a cached feed load saves no packet, so those are served, and the client saves the
packets instead: after refusals it batches. It also probes its satellite before a hedge, which costs a handshake.

I did not add exponential backoff to resent calls. Attempts at 0, 230, 690 and 1,610 ms would miss an
election at 800 ms by far. The interval follows measured delays instead; a failed holder yields none.

On four cores shared with the generators, 12,000 sessions in 12 cities made 0.1.0 fail 6,000 of 8,000
requests a second, until the generators gave up. With the fix, `saturation.toml` (4,500 sessions, two cores
for the satellites alone) kept every promise at eight times its load, and served 24,593 of 29,387
operations a second. The two setups differ, so that shows only the direction.

## 2. A worker without leases measures nothing

With real populations, 450 satellites share the cores instead of about 70, and it collapsed again: 55,283
elections in 105 s. A worker that had lost its leases sent no heartbeats, so it refused nothing, and got no
answers, so it resent at the shortest interval. Resent requests also bypassed admission, by a change of mine.

Three hosts of six cores, scale 0.004, 12,000 sessions started in 3 s, then six times the load (58,900 a second):

| Variant | Goodput a second | Resent calls | Elections | Connections opened | Unanswered writes |
|---|--:|--:|--:|--:|--:|
| Fix 1, on three other hosts | 2,189 | 5,057,481 | 65,165 | 128,612 | 113,884 |
| The thread's mean wait for a core refuses requests and postpones elections | 2,562 | 4,681,972 | 53,027 | 120,611 | 115,304 |
| Its wait per millisecond of work instead; a resend budget; paced handshakes; no bypass | 52,208 | 35,596 | 1,158 | 21,203 | 2,162 |
| The same on the other hosts, with the sessions started in 20 s | 57,918 | 4,196 | 1,203 | 9,205 | 1 |

The second row was a wrong guess. With 130 runnable threads on six cores I expected waits of 60 ms, but the
median was 4 ms: threads preempt each other, so they wait briefly and often. The budget needs no signal at
all, which is its merit after two signals had failed.

A window of calls per destination was not built. TCP already paces each pair, and the excess was resent
calls to *other* destinations. A window of concurrent handshakes would let a silent host block a failover.

Refusals also hurt. A new holder is briefly congested, and on 8 hosts two runs had failover stalls of 2,744 and
2,441 ms, with 440 and 139 refusals. Writes are now exempt for the first 2 s; the next run's longest was 1,763 ms.

## 3. Packets run out before CPU time

On the test machines one thread carries all packets. When it saturates, workers still get their cores, so
nothing postponed elections. Each election made new replicas, whose checkpoints filled the links: up to
900 Mbit/s a host instead of 350. The heartbeat delay now postpones failure detection too, and the
period decays slowly, because the signal vanishes when heartbeats stop arriving.

Eight hosts of eight cores, `peak.toml` at scale 0.05 (122,700 operations a second), alternately on the same machines:

| Run | Successes a second | Elections | Unanswered writes |
|---|--:|--:|--:|
| Before | 753 | 46,718 | 1,189,843 |
| After | 122,047 | 294 | 35 |
| Before | Nearly all requests failed; stopped before the check | | |
| After | 121,421 | 892 | 1,354 |

The simulator's CPU shortages and throttled links exercise both grace periods. A test of the replication
engine shows that the period prolongs promises and no read lease.

With all three fixes, `saturation.toml` served 27,618 a second, with 14 resent calls and no election.

## 4. It still collapses further out

The grace period was updated only with a run queue delay, so it was off on kernels without `schedstat`. The core's turn now
updates it. A delay of 50-100 ms also postponed real elections by up to 750 ms, so for its first second only the excess
over 120 ms counts.

To check those changes I repeated the last test, but with two workers and on other machines, and it collapsed. I suspected
my new failover period ([host-failover.md](host-failover.md)), until 0.2.0 did worse on the same hosts:

| Build | Successes a second | Elections | Unanswered writes |
|---|--:|--:|--:|
| 0.2.0 | 4,364 | 60,890 | 940,192 |
| Commit 0916c2f with added tracing | 39,935 | 33,788 | 375,484 |

The trace shows the start. On one host the slowest follower's heartbeats were 630 ms late on average, while the queue
delay, which is the least of all followers', was 27 ms. So nothing postponed that host's first 500 elections. The longest
delay would have, but then one throttled link would slow every failover of its peers. That is untried, and I did not find what raised the delay.

The second history also had 6,534 overdue deliveries (P2) and 4,427 late or missing feed entries. With `--lag-limit-s 130`,
which exceeds the run's length, none remain. So no stream skipped or reordered a message; the run ended before they arrived.

## What remains

- **P5 is still broken past saturation**, and the collapse above is not fixed. No acknowledged write was missing in a checked run on several machines.
- A real failure on a saturated machine is detected up to 4 s later.
- Calls from other cells are never refused, so a burst of first loads overshoots before any signal reacts.
- Nothing helps when the terminals' own link is saturated. Two generator machines at 49,000 requests a second
  each failed that way, and their hedges multiplied the connections.

## `stale_owner.toml` saturates one machine

Its first whole run (f94d69e) broke P5's time limits 756 times. I logged the host's steal beside it:

| Seconds | 0-10 | 10-40 | 40-160 | 160-210 | 210-300 |
|---|--:|--:|--:|--:|--:|
| Steal, cores | 0.1 | 0.1-1.4 | 2.2-4.0 | 0.1-0.2 | 0.0-0.2 |
| Errors in 10 s, those of faults included | 49,844 with the warm-up | 103-1,537 | 7,037-52,677 | 7,111-31,380 | 8-4,209 |

Nearly all 2.2 million refusals were for queue delay. Steal explains the middle column. It does not explain the warm-up or the 50 s
afterwards. My guess for the latter is the catching up of 3,293 late handoffs and 71,710 failed notices, with little spare CPU time.

With one worker a satellite, the scenario used 15.4 cores instead of 21.2 and passed, though with less steal too. I proposed that as
the scenario's setting. A reviewing model rejected it, because nothing else fails several workers over at this rate on the full
constellation. So the scenario is unchanged, and the fix must be in the product: four workers cost a lightly loaded satellite far
more than one, since each has its own heartbeats, connections and wake-ups. Light workers could share a thread, or their heartbeats.
