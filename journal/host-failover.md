# Losing a busy host

## Problem

Losing the busiest host stalled writes for 3.6 s at scale 0.04 and over 10 s at 0.08, although the leases moved
within a second. Totals of counters could not say why. A temporary build, never committed to main, printed each busy
worker's turn lengths, backlog, heartbeat delays and counters every 200 ms.

All experiments ran `peak.toml` at scale 0.04 on 16 hosts of 8 cores, with two workers. That leaves no slack: a lost
host's load moves to one neighbour, which then needs 80-98% of its tunnel thread. A, B, C and D are power losses of
four busy hosts, 37-47 s apart, at about the same orbital times in each run. D falls just before a change of plane.

| Build, each with the rows above | Machines | A | B | C | D | Failed writes |
|---|--:|--:|--:|--:|--:|--:|
| As 0.2.0 | set 1 | 4,952 | | | | |
| Fetches limited to 6,700 posts a second | set 1 | | 2,097 | 3,959 | | 151, with the row above |
| Batched fetches, late prefetches, streams moved together, 800 ms backlog limit | set 2 | 1,327 | 10,011 | 2,533 | 1,409 | 2,944 |
| Handshake thread, faster reads of overdue input, larger batches, 1,200 ms limit | set 3 | 1,350 | 2,417 | 10,019 | 8,180 | 2,222 |
| The same, with checkpoints slowed 100 times for 8 s by a switch | set 3 | | 1,484 | 6,877 | | 1,719 |
| A 10 s failover period, postponed staging, immediate transfer by an elected holder | set 3 | 1,327 | 1,507 | 3,115 | 8,438 | 157 |

Each figure is the longest stall of one fault, in ms. **Every one of these runs broke P5**, by 37 to 878 unanswered writes,
and nothing else. I did not keep their histories. Only rows on the same machines are comparable, and only the
postponed staging was measured by itself. Checkpoints ran at a sixth of their rate in C of set 1, and in B and C of
set 2, with no visible gain. The election notice and the terminal threads landed before the third and fourth rows.

With slack, on 24 hosts, the final code stalled for 1,295 ms. At 0.08 on 32 hosts it stalled for 2,687 ms and kept every
promise (docs/performance.md).

## Causes

1. **A cold cache.** Every reader's next refresh started a prefetch of its first page: 6,000-19,000 posts a second on one worker.
2. **A second outage, from the first.** About 0.6 s after the election, the new holder served almost nothing for
   0.7 s, although it and its follower were both running. Its host's tunnel was saturated. A later trace showed heartbeats
   500 ms late to one follower, and lapsed read leases. The queue delay is the *least* of all followers', and was 25 ms.
3. **Handshakes.** TLS processing took 26% of the workers' time around the elections, and their reads 34% with it.
4. **Refusals of writes that had already waited.** A backlog of 300-500 ms is normal after an election. Each refusal cost
   250 ms and a growing backoff, and made the client batch.
5. **Starved clients.** With turns of 100 ms, the fixed read budget left requests unread for 6 s. Clients repeated them
   through other satellites, whose calls are read first.
6. **New replicas.** Their checkpoints raised the host's traffic from about 400 to 700-1,200 Mbit/s in the worst second.
7. **The wrong winner.** Before a change of plane, the follower that the clients had not chosen won, and kept the
   lease for a second. It now passes it on within about 200 ms. D did not improve, because its tunnel saturated.

## What failed, and wrong guesses

- **A fixed fetch rate per worker.** I took CPU time for the limit. But about seven satellites fail over to the same host,
  and small ones fetch the most per reader, so their sum still saturated the tunnel. The rate now follows the *longest*
  heartbeat delay, and 40 ms batches share packets.
- **A delay target of 25 ms.** It held fetches at 500 posts a second for 20 s. It is now 60 ms. Feed loads still pay for
  the writes: at 0.08, 6,547 requests ended `unavailable`, and no local send or post among them.
- **A 2 s failover period.** Slow hosts needed 10 s, and refusals after the second one doubled stalls. Failed writes fell from 2,222 to 157.
- **I dismissed checkpoints,** because encoding them was 1% of a profile. Their cost was in the network.

## Not built

| Option | Why not |
|---|---|
| Keep the successor's cache warm for the whole tenure | It would remove cause 1, but forwards new posts for three times as long, always, for a rare event. |
| Give half of the cells to each follower | The most promising step. The longer log wins an election, so half would need a transfer, and clients and callers another order of guesses. That changes every failover. |
| A slot stride for each plane, so that a host's successors are on different hosts | It gives up the fitted lattice ([many-machines.md](many-machines.md)), and the largest satellite still moves whole. |

## Who answers within 2 s

The terminal ends a write after 1.8 s by its own clock, with `outcome_unknown` unless every attempt was refused. That is an
honest answer in any outage. But the client checked deadlines only when it sent a batch, up to 200 ms later, so under
overload the answer could take over 2 s. I found that by reading, and fixed it.

The checker does not see this. Its generators use the client's default timeout of 10 s, and it counts a satellite's first
retry signal, which the library retries without telling the application. So it is stricter than what an HTTP application
gets, and says nothing about how long a Rust application waits. I left it so, because a signal from the client's timer could never be late.

The stall metrics had the opposite flaw: a refused write ends early, and so counted as a short stall.
`faults.failed_writes` now counts those.

## Unexplained

Runs with a lost host report handoff pauses of up to 10 s, also when no write stalled for more than 1.3 s. They are
probably transfers to the lost host that the report pairs with a later lease. I did not confirm that.

## Dividing a lost host's load (0.4.0)

With `host = P * plane + S * slot`, the successor of every satellite of a host is on one other host. `host_strides` now adds
one of six offsets by slot, so the successors are on up to six. `host_figures` computes the busiest host's share of the work at 200
instants of a day, with the real `select_voters` and weights of 0.7, 0.2 and 0.1. An upgrade brings the [new headings](load-spreading.md).

| Hosts | Assignment | All up: mean; maximum | Worst single loss: mean; maximum | Ratio of maximums |
|--:|---|--:|--:|--:|
| 11 | Version 0.3.0: `plane = 1, slot = 2`, all northbound | 12.4%; 15.6% | 19.5%; 23.1% | 1.48 |
| 11 | The same lattice, upgraded | 13.1%; 16.3% | 20.6%; 24.8% | 1.52 |
| 11 | A new cluster, with offsets | 12.8%; 15.8% | 15.8%; **18.6%** | 1.18 |
| 16 | Version 0.3.0: `plane = 8, slot = 1`, all northbound | 9.3%; 12.2% | 13.9%; 17.4% | 1.43 |
| 16 | The same lattice, upgraded | 8.9%; 10.7% | 13.8%; 16.3% | 1.52 |
| 16 | A new cluster, with offsets | 10.0%; 12.4% | 12.5%; **15.2%** | 1.23 |

The capacity that a host needs for a loss falls by 19% at 11 hosts and by 13% at 16. It has a price: with all 16 hosts up, the
busiest does 12% more than under the lattice, which fits the population better. An upgraded cluster of 11 hosts needs 7% more
than before, because its lattice was fitted to the old schedule. These are computed loads; no cluster was run with a lost host.

A throwaway model compared the forms, by the mean load after the worst loss, at 11 and 16 hosts. It had an earlier table of headings.

| Form | 11 hosts | 16 hosts |
|---|--:|--:|
| Lattice | 18.7% | 14.1% |
| Two slot strides, by plane | 18.5% | 13.5% |
| 2; 3; 6 offsets, by slot | 16.4%; 15.5%; 15.1% | 12.6%; 12.0%; 12.0% |
| Lattice, and half of a lost satellite's cells to each follower | 16.3% | 12.2% |
| 6 offsets, and the same | 14.4% | 11.0% |

Dividing the cells between both followers would gain another 5-8%. It changes every failover, and is still not built.

The objective mattered as much as the form. The sum over 48 instants gave 16 hosts a better mean but a **worse** maximum than the
lattice (18.0% after a loss). Twice the usual load plus the worst load after a loss chose assignments that divide nothing.
The search now minimizes the maximum over 400 instants, which also lets it drop a candidate at its first bad instant.

Hand-written strides are validated only when a cluster is created. The key is fixed, so refusing it later would lock a cluster's data.

## Replacement voters saturate the survivors (0.4.0)

Three runs of `gateway_peak.toml` at scale 0.1 on 13 hosts of 8 cores had a real power loss of 20 s, and a partition of 20 s a minute later.
No run lost a write or gave a wrong answer. All three broke P5's time limits, and I did not keep their histories.

| Build | Struck host | Steal, cores | Stall: power loss; partition, ms | Writes unanswered for 2 s | Errors | Local send p99.9, ms |
|---|---|--:|--:|--:|--:|--:|
| cc52f09 | an arbitrary one | 11.3 | 1,760; 2,542 | 4,043, warm-up included | 22,741 | 1,116 |
| f391a0e | the busiest | 9.6 | 7,721; 8,700 | 2,587 | 56,040 | 3,273 |
| The same with paced repairs, on the same machines | the busiest | 8.9 | 3,224; 8,065 | 252 | 5,241 | 949 |

The first run missed the busiest host by my mistake: `start_offset_s` changes the strides that `zimra init` selects.

Samples of each host, one a second, showed the cause. A lost host has a voter of 3 in 13 cells, and all their holders staged a
replacement at once, at up to 64 MiB a second for each worker. In the second of the election, the two hosts that took the largest
satellite's cells went from 0.5 to 1.8-2.0 Gbit/s, and from 3.5 idle cores to under one. Heartbeat delays do slow checkpoints,
but only once a queue stands, which is too late for writes that have already waited 0.9 s. Version 0.3.0 postponed this staging, and that
rule had gone with the other overload rules.

| Option | Verdict |
|---|---|
| Postpone the staging by a few seconds | Not built. The same burst follows later. |
| A lower fixed rate | Not built. It must suit both a worker with 3 MB and one with 750 MB, and a host has dozens. |
| A random delay for each cell, as scheduled staging has | Not built. Small cells would have two copies for up to 21 s, at any load. |
| **A rate of a tenth of the worker's held state a second** | Built. Every host's extra load is then in proportion to its own state, at any scale. |

The peak fell to 1.3 Gbit/s. The price is that a large cell has two copies for 10 s instead of about 2. The measured build had a
least rate of 1 MiB a second. An existing test needs a 2 MiB state restaged in about a second, so it is now 2 MiB.

The partition still stalled writes for 8 s. Before it began, one of the two hosts had 1.2-1.9 idle cores and lost 1.7-2.6 to steal, so scale 0.1
leaves these machines no spare capacity. In a profile of those two hosts during the 4 s after the power loss, mapping new huge pages took 10% of the
satellites' time, and loading checkpoints 8%.

Seen and not changed:

- A restarted host has no idle core for about 25 s. It replays 4 GB of logs and receives its replicas again; I did not profile which costs more.
- Among equal logs the higher satellite id wins an election. That is the successor, except where the slots wrap around. Satellite 289's cells
  went to 359 and then to 288, which cost 0.3 to 2.6 s more in each of these faults.

## With spare capacity: a learner that nobody tells

The same faults struck the busiest of 13 hosts at scale 0.07, after a post to 5 million followers. The five runs of 130 s used the same
machines, in this order. Only that host's logs were on the disk that drops unsynced writes, not its archive. No run lost a write.

| Build | Steal | Post to the last follower, ms | Longest stall, ms | Errors | Writes unanswered for 2 s | p99.9: local send; feed load, ms |
|---|--:|--:|--:|--:|--:|--:|
| cf98c06 | 3.8 | 1,919 | 8,213 | 0 | 0 | 595; 527 |
| cf98c06 | 5.1 | 1,921 | 8,266 | 0 | 0 | 832; 743 |
| cf98c06 | 4.6 | 1,426 | 8,233 | 1,006, for 6.5 s | 0 | 864; 757 |
| With the change below | 5.4 | 1,201 | 1,687 | 0 | **575** | 916; 819 |
| With the change below | 3.5 | 1,522 | 1,539 | 0 | **42** | 1,153; 1,084 |

So I was probably wrong to blame the earlier stall of 8,065 ms on capacity alone. The second run's history showed that the slow requests were nearly
all from two gateways, that each attempt timed out after 1.8 s, and that this ended about 10 s after the fault. That is `orphan_timeout`.

A previous owner stays a learner for a few seconds. If the holder fails then, the elected one never contacts it. Each call through
that satellite first waits for its replica to learn of a holder, and its next attempt needs the resend budget. A simulation reproduces the
wait. That a gateway then exhausts the budget is from reading the code. The change makes a learner without a holder count as no replica.

The 8 s stalls were gone in both runs with it. **But both broke P5, and I diagnosed neither, so I cannot exclude the change as their cause.**

- In the first, one gateway had no answer for up to 3.5 s, from 3.7 s into the partition. That is about the client's connection timeout.
  Its cells had no replica on the lost host by the report's account, so the stall metric omits it.
- In the second, the examples took 2.0-2.1 s, in three distant cells, 11 s after the host's restart. In earlier runs that host had no idle core then.
