# Where the time goes

**The whole peak fails in its tail.** On 128 hosts it served 73% of the load, with half of the cores idle: twenty satellites made 78% of the refusals.

## Questions

One machine is overloaded at a twentieth of the peak, and no earlier run was larger than [a quarter](whole-peak.md). So only many machines can answer these:

1. What does the whole peak do on 128 hosts, which have as many cores as it should need? Which resource ends first, and on which hosts?
2. Of a send's time at an eighth, how much is link delay, syncs, batching and queues?

## The table

Each column is one run of `gateway_peak_host_faults.toml` through `scripts/multi_host`, on virtual machines with 8 EPYC cores and a user-space tunnel.
Processors differ between the runs. The limits are computed, and all other figures are measured.

| | Limit | Whole peak | An eighth |
|---|--:|--:|--:|
| Run in [whole-peak.md](whole-peak.md); build | | 6; 4c046491 with the new metrics | 7; the same |
| Hosts; generator machines; processor family | | 128; 32; 25 | 32; 5; 26 |
| Measured seconds; host faults | | 90; none | 225; three |
| Stolen cores of the hosts | 0 | 89 | 26 |
| P1-P4; violations of P5 | | kept; **173,591** | kept; **1,531** |
| **Throughput** | | | |
| Operations served a second | the offered load | 1,788,000 of 2,450,000 | 306,000 of 306,000 |
| Satellites' cores | 13 at the peak; 1.8 at an eighth | 272 | 52 |
| CPU time of an operation, us | 5.3-5.8 | 152 | 171 |
| Cores of the median host; the 90th percentile; the busiest | equal | 2.2; 3.8; 4.5 | 1.6; 2.1; 2.4 |
| **Requests: median; p99, ms** | | | |
| Local send within 1 s of a handoff | 20 | 426; 8,004 | 45; 494 |
| Local send otherwise | 16 | 328; 6,074 | 41; 269 |
| Feed load | 15 | 279; 1,510 | 31; 209 |
| **A write's stages: median; p99, ms** | | | |
| Late start in the generator | 0 | 1.0; 33 | 0.8; 7 |
| Waiting for admission | 0 | 3.8; 131 | 0.03; 2.3 |
| Execution, far sends included | 9 | 131; 1,573 | 20; 328 |
| Of that, for each command: waiting for its round | 0 | 0.02; 12 | 1.3; 8 |
| Of that, for each command: waiting for the quorum | 9 | 74; 590 | 12; 61 |
| Of that, a sync (mean) | 0.7 | 1.0 | 0.7 |
| The rest of a local send's median: ground link, batches, sockets, repeats | 7 | about 190 | about 20 |
| Pause of a handoff within a plane | 4 | 35; 356 | 5.7; 79 |
| **Phases: half; 90%; the last machine, s** | | | |
| Preload | 95 at the peak; 17 | 122; 177; 251 | 20; 24; 24 |
| Start, until a host's satellites listen | 1 | 7; 17; 29 | |
| Start, until healthy | 1 | all cells served at 55, all standbys at 138 | 20; 27; 27 |
| Session start | 60 | 81; 189; 213 | 63; 63; 63 |
| Load, until its last answer | 91; 226 | 98; 99; 101 | 227; 227; 227 |
| Read-back | 1 | 42; 49; 64 | 29; 31; 31 |
| Reads of all feeds, after a wait of 10 s or more | 11 | 102; 113; 133 | 35; 40; 40 |
| **Hosts' cores up to the 90%: computing; sending; disk; stolen; idle, %** | | | |
| Preload | | 74; 6; 0; 2; 18 | 84; 14; 0; 1; 2 |
| Start | | 3; 6; 1; 2; 89 | 4; 11; 1; 6; 78 |
| Session start | | 16; 18; 4; 10; 53 | 9; 13; 3; 11; 64 |
| Load | | 17; 18; 4; 8; 53 | 12; 14; 4; 10; 60 |
| Load, on the busiest host | | 44; 26; 3; 1; 24 | |
| Read-back | | 10; 15; 5; 5; 66 | 9; 12; 4; 11; 63 |
| Under load: threads in a run queue, % of the cores; time that the disk is busy, % | | 19; 26 | 13; 27 |
| **Why the last were last** | | | |
| Preload | | More work, and a slower machine: 1.9 times the median's accounts, and 8% steal | More work: 1.3 times |
| Start | | Waiting for others: the standby copies of the largest cells | The same |
| Session start, load | | Waiting for the overloaded satellites | No tail |
| Slowest requests | | More work: see below | Slower machines: see below |
| Read-back | | Waiting for the hosts: the last generator was 77% idle | The generator with 19% steal |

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

## What it shows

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

## Questions after the changes

3. How much more of the whole peak is served with [displaced owners](displaced-owners.md), a profile-guided build and [no false slow links](bugs/busy-link-passed-for-a-slow-one.md)?
4. Does a quarter now keep P1-P5 through three host faults, and does a host serve as much there as at an eighth?
