# Where the time goes

This is 0.6.0. [A later run](whole-peak-with-divided-zones.md) has the same table for divided zones.

**The whole peak fails in its tail.** On 128 hosts, 27% of its requests failed at first, and 3.5% after the changes below, in a run that could not be checked. Both times over half of the cores
were idle, and twenty satellites made 78-92% of the refusals.

## Questions

One machine is overloaded at a twentieth of the peak, and no earlier run was larger than [a quarter](whole-peak.md). So only many machines can answer these:

1. What does the whole peak do on 128 hosts, which have as many cores as it should need? Which resource ends first, and on which hosts?
2. Of a send's time at an eighth, how much is link delay, syncs, batching and queues?
3. How much more is served *after* [displaced owners](displaced-owners.md), [cheaper rounds](third-cost-round.md), a profile-guided build and [fewer false slow links](bugs/busy-link-passed-for-a-slow-one.md)?
4. Does a quarter then keep P1-P5 through three host faults?

## The table

Each column is one run of `gateway_peak_host_faults.toml` through `scripts/multi_host`, on virtual machines with 8 EPYC cores and a user-space tunnel.
Run 6 had older processors, so its difference from run 11 is not the changes' alone. The limits are computed, and all other figures are measured.

| | Limit | Whole peak, before | Whole peak, after | A quarter, after | An eighth, before | An eighth, after |
|---|--:|--:|--:|--:|--:|--:|
| Run in [whole-peak.md](whole-peak.md); build | | 6; 4c046491 with the new metrics | 11; e22d7177, profile-guided | 10; as run 11 | 7; as run 6 | 9; as run 11 |
| Hosts; generator machines; processor family | | 128; 32; 25 | 128; 26; 26 | 64; 14; 26 | 32; 5; 26 | 32; 5; 26 |
| Measured seconds; host faults | | 90; none | 90; none | 225; three | 225; three | 225; three |
| Stolen cores of the hosts | 0 | 89 | 111 | 67 | 26 | 28 |
| P1-P4; violations of P5 | | kept; **173,591** | **not checked** | kept; **5,036** | kept; **1,531** | kept; 0 |
| **Throughput** | | | | | | |
| Operations served a second | the offered load | 1,788,000 of 2,450,000 | 96.5% of the requests† | 612,000 of 612,000 | 306,000 of 306,000 | 306,000 of 306,000 |
| Satellites' cores | 13; 3.4 at a quarter; 1.8 | 272 | 214 | 81 | 52 | 47 |
| CPU time of an operation, us | 5.3-5.8 | 152 | about 90 | 132 | 171 | 154 |
| Cores of the median host; the 90th percentile; the busiest | equal | 2.2; 3.8; 4.5 | 1.5; 3.0; 4.2 | 1.2; 1.9; 2.9 | 1.6; 2.1; 2.4 | 1.5; 1.8; 2.6 |
| **Requests: median; p99, ms** | | | | | | |
| Local send within 1 s of a handoff | 20 | 426; 8,004 | | 48; 1,089 | 45; 494 | 44; 259 |
| Local send otherwise | 16 | 328; 6,074 | 81; 2,883† | 42; 256 | 41; 269 | 41; 153 |
| Feed load | 15 | 279; 1,510 | 57; 786† | 31; 200 | 31; 209 | 31; 127 |
| **A write's stages: median; p99, ms** | | | | | | |
| Late start in the generator | 0 | 1.0; 33 | | 0.8; 4 | 0.8; 7 | 0.8; 6 |
| Waiting for admission | 0 | 3.8; 131 | mean 9 | 0.03; 10 | 0.03; 2.3 | 0.03; 0.3 |
| Execution, far sends included | 9 | 131; 1,573 | mean 114 | 23; 360 | 20; 328 | 18; 328 |
| Of that, for each command: waiting for its round | 0 | 0.02; 12 | mean 1.0 | 0.02; 7 | 1.3; 8 | 0.02; 7 |
| Of that, for each command: waiting for the quorum | 9 | 74; 590 | mean 48 | 14; 90 | 12; 61 | 11; 45 |
| Of that, a sync (mean) | 0.7 | 1.0 | 0.7 | 0.7 | 0.7 | 0.7 |
| The rest of a local send's median: ground link, batches, sockets, repeats | 7 | about 190 | | about 19 | about 20 | about 22 |
| Pause of a handoff within a plane | 4 | 35; 356 | | 6.2; 136 | 5.7; 79 | 5.2; 62 |
| **Phases: half; 90%; the last machine, s** | | | | | | |
| Preload | 95 at the peak; 17 at an eighth | 122; 177; 251 | 100; 134; 194 | 26; 35; 51 | 20; 24; 24 | 21; 24; 47 |
| Start, until a host's satellites listen | 1 | 7; 17; 29 | | | | |
| Start, until healthy | 1 | all cells served at 55, all standbys at 138 | 34; 55; 77 | 14; 23; 27 | 20; 27; 27 | 16; 22; 22 |
| Session start | 60 | 81; 189; 213 | 63; 68; 88 | 63; 63; 63 | 63; 63; 63 | 63; 63; 63 |
| Load, until its last answer | 91; 226 | 98; 99; 101 | 96; 98; 101† | 227; 227; 227 | 227; 227; 227 | 227; 227; 227 |
| Read-back | 1 | 42; 49; 64 | 39; 43; 47† | 24; 28; 28 | 29; 31; 31 | 28; 29; 29 |
| Reads of all feeds, after a wait of 10 s or more | 11 | 102; 113; 133 | 20 of 26 had finished at 60 | 56; 63; 63 | 35; 40; 40 | 28; 29; 29 |
| **Hosts' cores up to the 90%: computing; sending; disk; stolen; idle, %** | | | | | | |
| Preload | | 74; 6; 0; 2; 18 | 76; 6; 0; 2; 16 | 85; 9; 0; 4; 2 | 84; 14; 0; 1; 2 | 80; 14; 0; 4; 2 |
| Start | | 3; 6; 1; 2; 89 | 3; 8; 1; 8; 81 | 3; 9; 1; 9; 78 | 4; 11; 1; 6; 78 | 4; 13; 1; 11; 71 |
| Session start | | 16; 18; 4; 10; 53 | 10; 15; 3; 14; 58 | 7; 13; 2; 14; 64 | 9; 13; 3; 11; 64 | 8; 15; 3; 16; 58 |
| Load | | 17; 18; 4; 8; 53 | 13; 15; 3; 11; 58 | 9; 13; 3; 13; 62 | 12; 14; 4; 10; 60 | 10; 16; 3; 11; 60 |
| Load, on the busiest host | | 44; 26; 3; 1; 24 | 38; 30; 5; 10; 18 | | | |
| Read-back | | 10; 15; 5; 5; 66 | 8; 13; 4; 14; 61 | 7; 11; 3; 13; 66 | 9; 12; 4; 11; 63 | 8; 13; 4; 8; 68 |
| Under load: threads in a run queue, % of the cores; time that the disk is busy, % | | 19; 26 | 16; 21 | 10; 23 | 13; 27 | 10; 26 |
| **Why the last were last** | | | | | | |
| Preload | | More work, and a slower machine: 1.9 times the median's accounts, and 8% steal | Both: 1.5 times, and 20% steal | 41% steal | More work: 1.3 times | 45% steal |
| Start | | Waiting for others: the last standby copies | The same | The same | The same | 46% steal |
| Session start, load | | Waiting for the overloaded satellites | The generator with 40% steal | No tail | No tail | No tail |
| Slowest requests | | More work: see below | Both | Slower machines | Slower machines: see below | Slower machines |
| Read-back | | Waiting for the hosts: the last generator was 77% idle | Waiting for the hosts: 83% idle | Waiting for the hosts | The generator with 19% steal | No tail |

† From the progress lines of 25 of the 26 generator machines. The other one was starved by its hypervisor, had 3.2 million errors, and fell 5 s behind 11 s before the end. That ended the run without a check or a report.
These latencies are those of the successes in the median 10 s of a machine, handoffs included. Run 6's include the failures; its first machine's lines showed 147-294 and 2,359-7,340 ms for sends.

"Computing" is the satellites' time in user space, TLS included. "Sending" is their time in the kernel, plus all other programs and interrupts, which a profile shows to be mostly the tunnel.
"Disk" is the CPU time of the log's and the archive's threads. The stages are [histograms](../docs/operations.md#memory-and-waiting) of all writes, so their quantiles do not add up.

### How the limits are counted

| Limit | Sum |
|---|---|
| Local send, 16 ms | The ground link twice (2.5 each), the link to the follower twice (2.0 and 1 for the router), one sync (0.7), and two round trips of the tunnel (2 each). The link, the sync and one of those round trips are the quorum's 9. |
| Around a handoff, 20 ms | One more link and half a round trip of the tunnel, for the transfer |
| Feed load, 15 ms | A send without the sync, because a follower confirms each read |
| 13 cores | The batched [floors](roofline.md#floors): 1.5 million refreshes at 1.7 us, 500,000 pages at 5.7, 400,000 sends at 8, 50,000 posts at 50, and 45 million accounts moved in 83 s at 3.3. Without batches of requests it is 35 cores. |
| Preload | Its own CPU time, spread evenly. That is no floor: each account is built on 7.5-9.7 hosts. |
| Start, read-back | 3.3 us for each of four copies of an account; a page of 17 us for each write; both over all cores |

## Before the changes

**At the whole peak, the busiest satellites are saturated and the fleet is not.** Each of the top 20 stops at 2-4 cores, with one worker thread at 0.7-0.9, and the best serves 65,000 requests a second.
Their commits take 80-270 ms and their confirmations of reads 35-240, although a sync takes 1-4. So the queue is in the turns and links of the holder and its follower, which is as busy.
No host ran out of memory (the most was 20 GB) or disk, and TCP repeated at most 0.04% of the segments.

**Overload makes work.** No satellite failed, but each second had 105,000 resent calls, 67,000 relayed messages, 66,000 forwarded calls and 273,000 failed notices. Workers gave up their leases 697 times, all but twice for
a "slow link".

**At an eighth, the median waits for batches and the tail for the hypervisor.** Of a local send's 41 ms, 16 are the limit. About 14 of the rest are outside the satellite's core: the client's batches of 6 ms, the
reads of terminals every 7 ms, and the tunnel. The slowest 1% follows the steal: the p99 of the sends that one generator saw in 10 s ranged from 98 to 1,310 ms.
The three examples of P5 that the report prints, and 4,712 of the 4,810 errors, fell into the seconds in which one generator machine lost 5 of its 8 cores. I did not examine the other violations.

**Starting is slow although the hosts are idle.** At the whole peak, the last standby copies took 80 s longer than the cells, which exceeded the benchmark's 120 s. That start was a second one, from disks
that were 150 s behind the schedule, because my first had ports within the machines' ephemeral range.

## After the changes

No change was measured alone on many machines. Only the two runs of an eighth have the same processors and steal: the busiest satellite fell from 2.0 to 1.3 cores, and an operation's CPU time by a tenth.

| At the whole peak, each second | Before | After |
|---|--:|--:|
| Refusals | 322,000 | 106,000 |
| Failed notices; resent calls | 273,000; 105,000 | 13,000; 35,000 |
| Forwarded calls; remote polls of event streams | 66,000; 198,000 | 11,000; 73,000 |
| Workers that gave up their leases for a slow link, in the whole run | 695 | 272 |

At an eighth those reports did not fall (40 and 48). There the median reported host was losing 4 of its 8 cores to steal, so its link really was slow.

## What stands in the way

The aim of twice the limit is far: an operation costs 17 times its floor, and a median send takes 2.6 times its limit at a healthy load.

| Obstacle | Measurement |
|---|---|
| A host has about 4.5 usable cores of 8, and the busiest needs more | In run 11 it gave its satellites 4.2, while their threads waited 5.4 core-seconds a second in run queues and 1.4 cores were idle. The median host used 1.5. |
| One worker carries a whole zone, and follows its predecessor's | Five satellites made 40% of run 11's refusals. A saturated worker of run 6 had 5-25 turns a second, so each commit took several turns of 40-200 ms. `zone_resolution = 4` with more workers would divide the zones, and was not tried. |
| The hypervisor takes up to 5.6 of a machine's 8 cores | Run 10's worst errors, from 29 s on, coincide with that on one host. Runs 7, 8 and 11 each had a starved generator machine. The time limits of P5 cannot be shown on these machines beyond an eighth. |
| Cost | The profile is flat. Of run 6's 272 cores, `memmove` has 20, jemalloc about 20 and mapping huge pages 12; no function of Zimra has over 4. The logs write 2.1 GB a second. |
