# A machine without idle cores

## Problem

After [the redesign](calls-and-overload.md), `saturation.toml` on two cores left thousands of writes unanswered for 2 s, where 0.3.0 had none.
The simulator passed. I logged each worker's classes and counters once a second.

Every figure is one run, without link-time optimization, on a Xeon VM whose other 14 cores were compiling. Its speed varied by
perhaps a half between runs, so only large differences count.

## What the trace showed

1. **A lapsed read lease multiplies work.** The busiest worker's turns took 300-900 ms, longer than its 500 ms lease. Each request then became a call to its
   own worker, was repeated, and timed out. It started 500 feed loads a second and finished 100, with 3,000 stale-lease refusals.
2. **A worker cannot shed what others admit.** Those turns had about 25 ms of work: 40 runnable threads shared two cores. Refusals, replication
   and notices alone exceeded that share. The light workers were hardly late, so they shed nothing.

So lag is no signal of a saturated *machine*. I had removed the only one, `schedstat`, because lag seemed to cover it.

## What I tried

At scale 0.0015, with 29,400 operations a second offered. *s* is the thread's time on a core or in a run queue, over its time on a core.

| Variant | Late writes | Unknown outcomes | Goodput |
|---|--:|--:|--:|
| 0.3.0 | 0 | 0 | 25,015 |
| cc52f09, three runs | 6,257-16,504 | 3,950-8,282 | 11,600-13,300 in two |
| Read leases grow with the grace period | 8,347 | 1,605 | 18,207 |
| And the poll interval times s (3.2 cores of steal) | 28,981 | 11,170 | 10,070 |
| Instead, every batch times (2/s)³, reads four times that | 0 | 7 | 3,571 |
| Both | 0 | 0 | 12,472 |
| Poll interval times (s/2)², batches times (4/s)³ | 0 | 0 | 22,867 |
| Cached reads exempt, and the next section's changes | 0 | 0 | 28,071 |

- **Shedding alone does not lower s.** The fleet's fixed costs per wake-up expand to fill the machine: at an eighth of the goodput, s was still 20-30. Batching frees the CPU time, and
  shedding keeps the promise. Neither worked alone.
- A profile had nearly made me drop batching. It showed 70% user time in the workers and no hot function, which I read as real work.
- My first limit was a rate. A queue without quota asked for a turn at once, so workers spun at 3,000 turns a second. Batches are now 20 ms apart.
- Refusing a cached feed load saves little, so they are exempt. Exempting them from the lag's limit too brought the collapse back (177,448 late writes at scale 0.004).

At scale 0.004, with 78,000 offered, the late writes went from 135,500 (on another machine) to 1, at a goodput of 50,140. Three runs of the final code had 0, 9 and 2, but a goodput
of only 15,400-40,600, and errors continued afterwards. I did not separate the next section's changes from the machine's speed.

## Hundreds of light satellites

`stale_owner.toml` has about 450 active satellites, and needs 14 of these cores besides 3 for its generators, which have priority.
With the above it still collapsed on 18 cores. Rates are per second:

| Build; cores | Resends | Forwarded | New connections | Elections | Late writes |
|---|--:|--:|--:|--:|--:|
| The above; 18 | 48,000 | 31,000 | 2,800 | 190 | 4,800 |
| s decays over a second and prolongs timeouts; 18 | 860 | 140 | 510 | 23 | 0 |
| The same; 12 | 44,000 | 21,000 | 2,800 | 300 | 5,300 |
| s shrinks the resend budget, late heartbeats count, no hedge within a retry delay; 12 | 5,200 | 11,000 | 2,200 | 105 | 5,400 |
| s counts toward the waits of writes and fills; 12 | 7,400 | 5,900 | 1,800 | 64 | 2,100 |

The second row also has [other](outbox.md) savings, and I do not know what started the first row's collapse. Its 23 elections a second are about what the faults cause.

Every limit that is absolute per worker fails here. A burst of 2,048 resends is small for one worker and 3.7 million for 1,800.
A batch of one write is more than a light worker ever has. **At half the CPU time that it needs, this fleet still breaks P5,** though it loses nothing and
recovers when the load ends. Forwarded feed loads, remote event polls and failed outbox calls remain, and none is shed by s. That is where I would go on.

## Two stalls of 1.66 s

Both followed an owner's inbound cutoff. Such an owner still sends: it answers older long polls, and returns its other calls when it resigns. So it counted as slow, and
by arithmetic a call waited 230, 460 and 920 ms before it tried another voter: 1,610 ms. A doubled wait now ends when the callee falls silent, and
`NotHolder` is no sign of life. A unit test reproduces the sequence; I have no trace of the real stalls. In the next run of `all_faults.toml`, the longest stall after a cutoff was 1,313 ms.

## The simulator's capacity

A saturated host now raises its goodput by shedding writes: 4,827 a second, but 2,754 with all writes. A normal load of 57% of the former was an overload,
so it is now a share of the latter. The overload and its 85% still refer to the best goodput. Several seeds reach only 78-84%. Their first seconds
are the worst, when a third of the arrivals are retries. A write batch of 180 instead of 230 failed more seeds (6 of 16 against 5).

Tripling a shed write's retry delay made all 16 seeds of `satellite-overload` pass instead of 13. But 2 of 16 failovers then failed about 30 writes, whose
delay exceeded their clients' retry period. I kept the shorter delay: a failed write in a failover is worse than 3% of an overload's goodput.
