# Many machines

Later runs are in [whole-peak.md](whole-peak.md).

The goal was the whole peak on a cluster of virtual machines, with real faults. It was not reached.
Every figure is from one run. The machines were AMD EPYC virtual machines whose speed differed by up
to 2.5 times, some with 2-4 of their 8 cores stolen. Their network is a user-space tunnel with a 2 ms
round trip. Run names below are only labels.

## Checking on several machines

The checker needs all writes to judge one account's reads. At the whole peak that is 270 million
writes, an estimated 70 GB of indexes.

| Option | Estimated cost | Result |
|---|---|---|
| Check a sample of the accounts | small | Rejected: rare violations are the ones that matter. |
| Send all writes to every machine, which keeps what it needs | 30 GB into each machine | Rejected: quadratic in machines. |
| Partition by account; each partition requests the streams that it needs from their owners | three all-to-all exchanges | Built. |

Every checker test also runs with its two accounts in different partitions, and an integration test
compares a two-part run's totals with those of a single checker. 60.9 million operations took 13 s to
partition on 8 machines. One thing is weaker than in a single checker: two unacknowledged writes that
only different partitions saw are not checked for real-time order.

The preload is partitioned likewise. It took 38, 33 and 35 s for 0.8, 1.6 and 3.2 million accounts on
8, 16 and 32 hosts. 40 million were never tried.

## Runs

| Run | Hosts x cores | Scale | Build | Result |
|---|---|---|---|---|
| a1 | 8 x 4 | 0.01 | before batching | Collapsed in the warm-up, before any fault, and did not recover in 2 minutes. |
| a2 | 8 x 4 | 0.002 | same | Six host faults. Stalls up to 1,840 ms. **One write unanswered for 2.34 s.** |
| b8 | 8 x 8 | 0.02 | batching | 75 unanswered writes; the examples fell while one host had 4 cores stolen. |
| b16, b32 | 16, 32 x 8 | 0.04, 0.08 | same | 44 and 34,449 unanswered writes; one generator machine of each was saturated. |
| a3 | 8 x 4 | 0.002 | timeout fix | The same six faults, a slow disk and a lost host. P1-P5 kept; stalls up to 1,549 ms. |
| e8, e16 | 8, 16 x 8 | 0.02, 0.04 | same | P1-P5 kept. Local send p99 107 and 105 ms. |
| e32 | 32 x 8 | 0.08 | same | 279,440 errors and 30,745 violations; see below. |
| c1 | 48 x 8 | 0.1 | same | Collapsed in the warm-up, with half of the hosts idle. Stopped. |
| d1 | 198 x 1 | 0.003 | same | P1-P5 kept, no error and no election. |
| f8, f16 | 8, 16 x 8 | 0.02, 0.04 | new placement | P1-P5 kept. Local send p99 107 and 151 ms. |
| f32 | 32 x 8 | 0.08 | same | Worse than e32: 2,275,626 errors and 111,429 violations, with the slow generator machine replaced by three others. |
| c2 | 48 x 8 | 0.08 | same | After a 160 s warm-up, part 0 saw no error for 80 s. Then it collapsed, before the post. Stopped, unchecked. |
| c3 | 48 x 8 | 0.04 | same | Stopped at its start, for lack of time. |
| a4 | 8 x 4 | 0.002 | same | A host destroyed and replaced: stalls up to 1,468 ms, then healthy. Then all hosts lost power: nothing lost, 1,133 violations; see below. |

From e8 on, each generator machine ran 8 processes instead of 3-6, so the e runs do not isolate the
timeout fix. That lowered the generators' p99 lag at 32 hosts from 195 to 2.9 ms.

a3 ended with six directory shards on two voters. That was my mistake: the replacement host got a
newer binary with another assignment of satellites to hosts. Satellites now refuse such a mixture.

## A hedge restarted the clock

In a2 a host was paused. A client hedges after 500 ms, and a satellite answers within 1,800 ms of
*its* receipt of the request, so the first answer can take 2.3 s. One failed satellite rarely shows
this, because the hedge succeeds after one election. A failed host can take out several cells of one
send. A request now carries the time that it has waited unanswered, which the satellite subtracts from
its timeout. Hedges also try other hosts first. A lower fixed timeout would not cover a second hedge.
A retry signal made up by the client would have made the check unable to fail.

## Placement followed latitude

Satellites were dealt to hosts plane by plane. With 72 slots and 48 hosts, a host got three slots of
every plane, and one slot is at the same latitude in all planes. Only northbound satellites over
populated latitudes are busy. Early in c1, user CPU per host ranged from 0.1 to 3.6 cores, in runs of
neighbouring hosts. The tests had checked only the number of satellites per host. Satellites are now
dealt slot by slot. A host count that is a multiple of the 22 planes may still give a host few planes;
that is not measured.

The change evens out the satellites of each latitude, but **it showed no gain in capacity**. In c2, user
CPU per host still ranged from 0.1 to 2.5 cores, and in f32 from 0.3 to 3.6: single satellites take up to 2.4
cores, and which of them share a host is chance. One run each cannot separate that from the machines'
noise.

My wrong guess after b32 was that only the generators were at fault. Its hosts already ranged from 0.6
to 2.7 user cores.

## Late posts look like backward reads

Of e32's violations, 23,731 were unanswered writes, 5,275 late or missing feed entries or deliveries, and 1,739 were P3
violations, whose six examples were all feed pages. All 8,643,949 acknowledged writes were read back.
The checker then inferred how far back a 20-post page reaches from its posts' deadlines, so a post that
arrives late and pushes another off the page also looked like a P3 violation. Every example is a full
page, and one of the two readers also has late posts. f32 had 3,612 such violations.

a4 had 15, and its history was kept. A single checker found the same 1,133 violations as the partitioned
one. With `check --lag-limit-s 20`, which covers the outage, the 93 late entries and all 15 backward
reads disappear; 1,025 unanswered writes remain. That supports the explanation. The histories of e32 and
f32 were not kept, so **for them it is not proven**. The checker now tells the two apart, and a failing run keeps
its history (history-checker.md).

## An assignment fitted to the population

Cluster runs were too noisy to compare assignments, so I computed the busiest host's share of the work over a
day of the schedule, with weights of 0.7, 0.2 and 0.1 for a cell's three voters. Medians, in percent:

| Hosts | Even | Slot by slot | Greedy repulsion, best of 13 variants | Best lattice |
|--:|--:|--:|--:|--:|
| 8 | 12.5 | 16.5 | 16.0 | 14.8 |
| 16 | 6.2 | 10.8 | 10.5 | 9.2 |
| 24 | 4.2 | 10.1 | 8.7 | 7.2 |
| 32 | 3.1 | 8.8 | 7.9 | 7.1 |
| 48 | 2.1 | 8.6 | 7.0 | 6.1 |
| One for each satellite | | 5.8 | | |

I expected that keeping a host's satellites far apart would be enough. It gains little, because the largest
populations are far apart too. A lattice, `host = (P * plane + S * slot) mod hosts`, looks the same from the
ground at all times, so it can be fitted to them. `zimra init` searches for it and writes the two strides into
`cluster.toml`. The search can therefore change without a version, and a cluster without the key keeps its
assignment. The last row is the floor: four times the hosts cannot give 3.6 times the capacity.

## Second series

The collapses above had [three causes](saturated-machines.md). These runs used one 4-core generator machine
for each 12,000 requests a second, and clocks slewed to within about 5 ms. docs/performance.md of version 0.2.0 has their figures.

| Run | Hosts x cores | Scale | Fixes | Result |
|---|---|---|---|---|
| p1 | 16 x 4 | 0.04 | 1 | Collapsed. My mistake: two generator machines, whose tunnels saturated. |
| p2 | 32 x 8 | 0.08 | 1 | P1-P5 kept for 50 s. |
| p3 | 32 x 8 | 0.08, 2.2 times the rates for 20 s | 1 | Goodput 426,479 a second; one write answered in 2.11 s. |
| f1, f3 | 8 x 4 | 0.002 | 1 | P1-P5 kept, but stalls of 2,744 and 2,441 ms in an outbound partition. |
| a8, a16, a32 | 8, 16, 32 x 8 | 0.02, 0.04, 0.08 | 1-2 | P1-P5 kept, no error. |
| f4 | 8 x 4 | 0.002 | 1-2 | Eight faults, P1-P5 kept, stalls up to 1,763 ms. |
| f2, f5 | 8 x 4 | 0.002 | 1; 1-2 | All hosts lost power. Only time limits were missed: 2,419 and 1,627. |
| w | 56 x 8 | 0.12 | 1-2 | A fifth of the requests failed from the warm-up on, around seven saturated tunnels. Stopped, unchecked. |
| w2 | 48 x 8 | 0.08, post and power loss | 1-2 | 1,968 time limits missed. |
| w3 | 24 x 8 | 0.04, the same | 1-3 | P1-P5 kept; a stall of 3,607 ms. |
| m1, m2 | 32 x 8 | 0.12, 0.1; 1,024 sessions a connection | 1-3 | 1,318 unanswered writes; P1-P5 kept. |

p3 misled me into trying 0.12. A higher rate on the same sessions batches better, while a higher scale adds
connections, cold caches and handoff bytes, and its warm-up starts sessions at ten times their steady rate.

Larger connections cut client packets from 2.8 to 1.9 an operation, but raised the load that held by only a
quarter. The packets between satellites stayed at 1.1-1.2, and each of those loads two hosts' tunnels.

Of the runs that broke a promise, only the histories of f2, f5 and one three-host run were kept. The others
were discarded with their machines; that of w2 was about 15 GB.

## Third series

Version 0.3.0 ran once in each configuration of docs/performance.md, and no run was repeated. Its operations per core-second
are 4-8% below those of the second series in all four comparable runs. Those had `poll_interval_ms = 4` instead of 3 and other
machines, and I did not alternate the versions, so that neither shows nor excludes a regression. The run with larger connections had 504 elections without a
fault, and one send of 4.8 s, which I did not diagnose. One of its hosts briefly lost 3.9 cores.

## Fourth series (0.4.0)

Every run has city gateways: `zone_resolution = 3`, 4,096 sessions a terminal and batches of 6 ms. Each row is one run. **No run lost a
write or gave a wrong answer.** "Late" counts violations of P5's time limits, warm-up included. Their histories were discarded with the machines.

| Build | Hosts x cores | Scale; seconds | Steal | Operations per core-second | Local send p99, ms | Errors | Late |
|---|---|---|--:|--:|--:|--:|--:|
| cc52f09 | 11 x 8 | 0.1; 120 | 5.2 | 7,884 | 90 | 0 | 0 |
| cc52f09 | 11 x 8 | 0.2; 120 | 4.3 | 10,491 | 1,579 | 2,165,119 | 22,436 |
| cc52f09 | 12 x 8 | 0.18; 240 | 4.0 | 9,897 | 435 | 330,652 | 2,251 |
| cc52f09 | 12 x 8 | 0.15; 146 | 7.4 | 8,520 | 1,343 | 870,328 | 39,500 |
| With one frame for all workers of a peer | 36 x 8 | 0.25; 80 | 40.0 | 8,477 | 372 | 84,936 | 47 |
| f391a0e with paced repairs | 296 x 1 | 0.01; 40 | 5.6 | 2,098 | 57 | 0 | 0 |
| 5dadae9 | 496 x 1 | 0.01; 250 | 8.7 | 2,030 | 94 | 0 | 0 |
| cf98c06 | 11 x 8 | 0.1; 150 | 2.0 | 7,335 | 173 | 2,552 | 0 |
| cf98c06 | 11 x 8 | 0.1; 150 | 4.7 | 6,860 | 1,952 | 950,883 | 29,801 |
| cf98c06 | 11 x 8 | 0.1; 600 | 2.5 | 7,043 | 484 | 536,749 | 9,389 |

The first four rows ran on processors of AMD family 26, and the last three on family 25. I did not alternate the builds, so **these rows
neither show nor exclude a change between cc52f09 and cf98c06**. In the last three, the generators' clocks had drifted 55-80 ms apart; I did not check the hosts'.
The 496 hosts also had 24 resets of owners, whose longest stall was 1,281 ms.

The request for 1,000 machines was refused: "clusters of more than 500 nodes are not available now; ask for fewer, or continue without one".

I did not try the whole peak. At scale 0.25 the busiest satellite took 1.9 cores and 6 GB, which extrapolates to 7.6 cores and 24 GB, and
a cluster's machines have at most 8 cores.

### Where the resources go

These are call stacks of all hosts in the first run, in us for each operation. The satellites take 118.

| us | Work | Each second |
|--:|---|---|
| 23.6 | Sockets and TLS | 204,000 frames between satellites; 304 MB to terminals |
| 18.2 | Tasks of requests, calls and the outbox | 151,000 tasks; 73,000 calls |
| 13.3 | Replication, without applying | 151,000 proposals |
| 12.7 | Log thread | 21,200 syncs |
| 9.7 | Applying commands | |
| 7.3 | Waiting and waking | 112,000 waits |
| 3.8 | Archive thread | 4,700 queries |
| 3.8 | Huge-page and allocator threads | |
| 3.0 | Feed handler | 200,000 loads |
| 23 | The rest | |

An account took 27 KB of memory, 13 KB of log and 5.6 KB of archive. The log was still 12 KB after ten minutes, so my guess that it is
mostly the import's commands was wrong. At scale 0.25, 11 hosts would need about all of their 32 GB of memory and 24 GB of disk.

### What limits a host

I expected a hot worker or the tunnel's packets. But at scale 0.18 no satellite thread used more than 0.4 cores, and the tunnel's thread 0.8.

- **The tunnel and its kernel threads take about one core** of each host at scale 0.1.
- **Threads wait beside idle cores.** Busy threads spent 40-70% of the time in a run queue while their host had 2-3 idle cores. In a
  scheduler trace of 0.5 s, 9,486 wake-ups went to a busy core while another was idle, and only 87 of those threads were moved.
  A host therefore saturates when its satellites use about 4 cores.
- **Steal is concentrated.** In the cf98c06 run with 29,801 violations, one host lost 2.6-4.3 cores for 100 s while six others had about 4
  idle. A starved host keeps its leases, because a slow peer is not a dead one. So the worst host's worst minute decides a run.
- **Owners are uneven.** The busiest of 13 hosts owns 11-17% of the sessions, against a mean of 7.7% (computed).

Phases of 12 s alternated three policies within the run at scale 0.15. `SCHED_BATCH` cut context switches by 7-28%, but changed neither
CPU time, waiting nor latency beyond the noise. Adding a niceness of 10, which favours the tunnel, did not either.

Moving leases away from a starved host is the most promising step. It is not built.

## Open problems

- After a host's loss, writes stall for more than 2 s if a host that takes over saturates
  ([host-failover.md](host-failover.md)).
- A satellite answers a write in 2 s only while the path to it works.
- The whole peak needs hosts on which one satellite can use 8 cores.
