# The whole peak with divided zones

**It was not reached.** The whole peak was checked for the first time: it kept P1-P4 and broke P5, and 5% of its requests failed. Four tenths broke P5 too, and 99.9% of that run's errors were on
generator machines that were losing cores. So the highest load that has kept all promises is still [an eighth](whole-peak.md#second-series), with 0.6.0's code.

## Questions

One machine shows that a [divided zone](divided-zones.md) serves three times Delhi's peak. It cannot answer these:

1. Does the whole peak on 128 hosts now keep P1-P5, in a run that is checked?
2. If not, which resource ends first, and on which hosts?
3. Do false slow links, resent calls and remote polls still multiply the work?

The first run failed, so the second asked whether four tenths keep the promises.

## Where the time goes

Each column is one run of `gateway_peak.toml` through the steps of `scripts/multi_host`, on virtual machines with 8 EPYC cores of family 25 and a user-space tunnel. The build is 02c7ba3f, with LTO and
no profile guidance. [Run 6](where-the-time-goes.md#the-table) had the same processors, and the [limits](where-the-time-goes.md#how-the-limits-are-counted) are counted as there.
The runs did not alternate, and run 6 had three times the steal. Both new runs broke a promise, so the benchmark calls their figures void.

| | Limit | Run 6, before 0.6.0 | Run 12: whole peak | Run 13: four tenths |
|---|--:|--:|--:|--:|
| Hosts; generator machines; measured seconds | | 128; 32; 90 | 128; 24; 300 | 96; 11; 160 |
| Stolen cores of the hosts | 0 | 89 | 30 | 28 |
| Acknowledged messages and posts that were read back | all | all | all 168 million | all 45 million |
| Late writes; late events; late or missing feed entries, with the warm-up | 0 | 173,591 in all | 515,308; 53,577; 226,033 | 171,301; 493; 0 |
| **Throughput** | | | | |
| Operations served a second | the offered load | 1,788,000 of 2,450,000 | 2,329,000 of 2,450,000 | 973,000 of 980,000 |
| Satellites' cores; CPU time of an operation, us | 13; 5.3 | 272; 152 | 279; 120 | 156; 160 |
| Cores of the median host; the 90th percentile; the busiest | equal | 2.2; 3.8; 4.5 | 2.3; 3.5; 4.4 | 1.5; 2.7; 3.3 |
| **Requests: median; p99, ms** | | | | |
| Local send within 1 s of a handoff | 20 | 426; 8,004 | 134; 6,787 | 72; 6,177 |
| Local send otherwise | 16 | 328; 6,074 | 95; 3,852 | 60; 1,250 |
| Feed load outside handoffs | 15 | 279; 1,510 | 67; 1,290 | 47; 1,031 |
| **A write's stages: median; p99, ms** | | | | |
| Late start in the generator | 0 | 1.0; 33 | 0.9; 55 | 0.9; 20 |
| Waiting for admission | 0 | 3.8; 131 | 0.9; 164 | 0.05; 18 |
| Execution, far sends included | 9 | 131; 1,573 | 57; 786 | 23; 328 |
| Of that, for each command: waiting for its round | 0 | 0.02; 12 | 0.02; 25 | 0.8; 8 |
| Of that, for each command: waiting for the quorum | 9 | 74; 590 | 29; 229 | 14; 66 |
| Of that, a sync (mean) | 0.7 | 1.0 | 0.6 | 0.5 |
| Pause of a handoff within a plane | 4 | 35; 356 | 13; 176 | 7.8; 67 |
| **Phases: half; 90%; the last machine, s** | | | | |
| Preload | 95 at the peak | 122; 177; 251 | 116; 151; 204 | 40; 51; 68 |
| Start, until healthy | 1 | 138 | 33; 53; 72 | 20; 27; 30 |
| Session start | 60 | 81; 189; 213 | 85; 111; 130 | 63; 63; 63 |
| Load, until its last answer | its duration + 1 | 98; 99; 101 | 303; 304; 305 | 162; 162; 163 |
| Read-back | 1 | 42; 49; 64 | 63; 72; 88 | 39; 43; 47 |
| Reads of all feeds, after a wait of 10 s or more | 11 | 102; 113; 133 | 54; 62; 90 | 34; 45; 62 |
| **Hosts' cores up to the 90%: computing; sending; disk; stolen; idle, %** | | | | |
| Preload | | 74; 6; 0; 2; 18 | 75; 6; 0; 0; 18 | 88; 8; 0; 1; 4 |
| Start | | 3; 6; 1; 2; 89 | 4; 9; 1; 2; 84 | 4; 8; 1; 2; 85 |
| Session start | | 16; 18; 4; 10; 53 | 15; 17; 3; 5; 60 | 9; 13; 2; 3; 72 |
| Load | | 17; 18; 4; 8; 53 | 17; 17; 4; 3; 58 | 12; 14; 3; 4; 68 |
| Load, on the busiest host | | 44; 26; 3; 1; 24 | 39; 29; 6; 2; 23 | 28; 25; 4; 1; 41 |
| Read-back | | 10; 15; 5; 5; 66 | 10; 14; 7; 3; 66 | 7; 11; 3; 4; 75 |
| **Why the last were last** | | | | |
| Slowest requests | | More work | More work, and starved generator machines | Starved generator machines |
| Read-back and the reads of all feeds | | Waiting for the hosts | A generator machine with 49-63% steal | The same, with 44-56% |
| **Extra work each second** | | | | |
| Refusals by satellites | 0 | 322,000 | 81,000 | 980 |
| Resent calls; hedges, which run 6 counts as resent | 0 | 105,000 | 11,700; 10,400 | 200; 5,500 |
| Failed notices | 0 | 273,000 | 13,900 | 0 |
| Forwarded calls; relayed messages | 0 | 66,000; 67,000 | 4,000; 19,600 | 270; 300 |
| Remote polls of event streams | 0 | 198,000 | 49,500 | 12,300 |
| Reports of a slow link that moved leases, with the warm-up | 0 | 695 | 106 | 8 |

The profile-guided run 11, on newer processors, failed 3.5% of its requests in 90 s, with 35,000 resent calls, 13,000 failed notices and 272 slow links.

## What stands in the way

**The busiest satellites still do not fit these hosts.** Five satellites made 41% of run 12's refusals, and twenty made 79%. One worker is no longer the limit: the busiest host's busiest thread averaged
0.71 of a core. But that host gave its satellites 4.4 cores, while their threads waited 4.5 core-seconds a second in run queues. The tunnel and interrupts took 1.5 cores, and 1.9 stayed idle. The median host used 2.3.
No satellite was measured unconstrained, so how many cores the busiest would take is not known. The fullest host's memory reached 30 of its 32 GB.

**Starting three million sessions in a minute leaves a backlog.** The warm-up had 24 million errors. On generator machines with under one stolen core, 5.4% of the requests failed in the first 100 s of the measurement,
2.4% in the second, and 2.1% in the third. What drained is not traced.

**Load alone still moves leases and repeats calls.** See the table, and [what is not solved](evidence-of-loss.md#not-solved).

**A starved generator machine still loses the run.** These are intervals of 10 s on one generator machine:

| Its stolen cores | Run 12: intervals; failed requests; median local send p99, ms | Run 13 |
|---|--:|--:|
| Under 0.5 | 631; 3.3%; 1,835 | 140; 0.001%; 220 |
| 0.5 to 1 | 36; 3.3%; 2,621 | 15; 0.001%; 229 |
| 1 to 2 | 21; 2.9%; 1,441 | 10; 0.5%; 360 |
| 2 or more | 56; 27%; 5,767 | 22; 6.5%; 1,310 |

One of 24 machines had 37% of run 12's errors. Run 13's clients showed 1.2 million `overloaded` errors, although the satellites refused only 157,000 requests, so most were the clients' own refusals.
Yet only 0.11% of its operations met a [stall of their generator](generator-stalls.md). My guess is that the machine's tunnel was starved, which a client takes for a congested link.
The violations of P5 were not divided by machine. Choosing machines by their steal just before the run did not help, because steal moves within minutes.

**Cost.** An operation takes 23 times its floor. Logs wrote 2.1 GB a second, as before. In a profile of 30 hosts, `memmove` had 4.5 of about 100 busy cores, clearing pages 2.1, and no function of Zimra over 0.8.

## Sizing that follows

The whole peak needs about 280 cores of this kind for its satellites, if they are where the load is. Each host must carry the busiest satellite and its neighbours, which is more than 4.4 cores and 30 GB.
So the next run should have hosts with 16 dedicated cores and 64 GB, and generator machines with dedicated cores. That is an estimate, and no such run was made.
