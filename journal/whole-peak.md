# The whole peak on many machines

**It was not reached.** An eighth kept every promise on 32 hosts through three host faults. A quarter was served with some late writes, and the whole with 3.5% of errors, unchecked.
No run met the latency criteria. [Where the time goes](where-the-time-goes.md) analyses the [second series](#second-series); the other sections are about the first. [Earlier versions' runs](many-machines.md) have the same kind of machines.

## Questions

One machine of 32 cores is overloaded at a twentieth of the peak, so it cannot answer these:

1. Does capacity grow with hosts? That needs two clusters with the same load for each host.
2. What limits a host on a real network: its cores, its packets, its memory or its disk?
3. Do the time limits hold while a host loses power, is partitioned or loses half of its CPU time?

A quarter of the peak is 612,000 operations a second. At 7,000 for each core-second that is 87 cores, and the busiest of 16 hosts does 10-12% of the work:
9-11 cores of its 8. So I began with a tenth on 16 hosts. The 7,000 were version 0.4.0's, and too high: these builds did 3,300-4,900.

## Runs

Each row is one run of `gateway_peak_host_faults.toml` through `scripts/multi_host`, with 5 million followers at every scale. The builds have LTO and no profile
guidance. Hosts are virtual machines with 8 EPYC cores of family 26, joined by a user-space tunnel with a round trip of 3-4 ms. Steal is that of the satellites' hosts.
**No run lost an acknowledged write or broke P1-P4.** Errors and violations include the warm-up of 120 s.

| Run | Build | Hosts; scale; seconds | Steal | Cores; operations per core-second | Local send p50; p99, ms | Feed load p50; p99 | Errors | Violations of P5 |
|--:|---|---|--:|---|---|---|--:|--:|
| 1 | 10207dd0 | 16; 0.1; 330 | 2.8 | 55; 4,417 | 88; 1,521 | 61; 896 | 540,480 | 14,356 |
| 2 | c473f4f3 | 48; 0.25; 80 | 15.2 | 124; 4,860 | 69; 5,394 | 50; 2,003 | 1,303,184 | 3,806 |
| 3 | 58f595bc | 16; 0.0625; 225 | 4.1 | 46; 3,345 | 50; 144 | 38; 92 | **0** | **0** |
| 4 | bc4b7769 | 64; 0.25; 225 | 16.2 | 123; 4,900 | 60; 2,341 | 46; 1,398 | 3,063,285 | 337,654 |
| 5 | bc4b7769 | 32; 0.125; 225 | 9.7 | 74; 4,145 | 49; 193 | 36; 135 | 148 | **0** |

The medians exclude handoffs. Run 2 had no fault. In the others, three busy hosts each had one for 20 s:

| Run | Longest stall: power loss; partition; half of the CPU time, ms | Post to the last follower, ms | Handoff penalty of local sends, ms |
|--:|---|--:|--:|
| 1 | 8,692; 10,109; 4,452 | 1,435 | void |
| 2 | | 6,922 | void |
| 3 | 1,097; **1,540**; 620 | 1,172 | 105 |
| 4 | 6,623; 10,183; 4,473 | 4,895 | void |
| 5 | **2,611**; 1,153; 931 | 1,623 | 142 |

- The power loss ended all processes without closing their connections. It dropped unsynced writes only in runs 1 and 3, because that disk is small and slower.
  In run 1 all hosts used it, with syncs of 2.0 ms instead of 0.6-0.8.
- In run 1 the host never returned. My script had not synced its copy of `cluster.toml`, which the power loss emptied.
- Run 3's victims were chosen from run 1's loads, and the others' from their usage seconds before the power loss.
- In run 4 one of nine generator machines lost 3.8 cores to steal, and had 89% of the errors. The other eight had 337,000, so it would have failed anyway.
  I do not know how its violations divide.
- In run 5, 134 errors fell at the end of the session starts, 11 came 5 s after the power loss, and 3 came 33 s after it.
- The stalls of runs 3 and 5 over 1.5 s are not fixed. In both, the second follower won the election, and passed the lease on 140 and 230 ms later.
  Why run 5's write then took another 1.8 s is not diagnosed.
- The histories of runs 1, 2 and 4 were too large to fetch, and were lost with the machines.

## Answers

**Capacity grows with hosts only while the busiest satellite fits one.** Runs 3, 5 and 4 have the same load for each host. A host's mean use falls, from 2.9 to 2.3 and 1.9 cores, because
the fixed cost of the 166 owners is shared: the fleet takes about 21 cores plus 410 times the scale. But the busiest satellite grows from 1.5 to 2.1 and 3.8 cores.

**A host is limited by CPU time, at about 4.5 cores for its satellites.** The tunnel, the virtual devices and interrupts take 1.4, and about 2 stay idle while threads wait in
run queues. These kernels have the parameter `sched_vcpu_pack`, which probably explains that; I left it as it is. No host used over 15 of its 32 GB of memory.

**Lease shedding fed the overload in runs 1 and 2.** In run 1, workers gave up their leases 773 times on 14 of 16 hosts, which made 116,000 handoffs where the schedule has 66,000.
In run 2 the same successors did so every few seconds while they received checkpoints. From 58f595bc on, a host sheds only to hosts with idle cores. Run 3 then had 40 such events, all
on the three struck hosts, but it also had less load, so it does not isolate that change.

The profile is flat. In run 2, of about 124 cores:

| Cores | Work |
|--:|---|
| 70 | Worker threads in user space. The largest symbols are `memmove` (6.7 over all threads) and `Feeds::insert_feed` (1.9), which loads checkpoints. jemalloc has about 8. |
| 17 | The same threads in the kernel |
| 13 | Log threads |
| 11 | Link threads |
| 4 | Mapping huge pages |

The logs wrote 711 MB a second, or 1.2 KB an operation, mostly checkpoints of moving replicas.

Version 0.4.0 served a tenth on 11 such hosts with 31-35 cores, and its busiest satellite took 1.9 cores at a quarter. Those runs had other machines and no celebrity, and I did
not alternate the versions. But one machine has also shown 0.5.0 to be a fifth slower than 0.4.0, so **part of the difference is a regression**.

## Making the busiest satellite fit

It does not fit. At a quarter it takes 3.4-3.8 cores of the 4.5, and its neighbours take one. The options below are computed, and none was kept.

| Option | Sessions of the busiest satellite at scale 1 | Cost |
|---|--:|---|
| Today's headings | 138,000 | 7% of sends within 300 km cross a border |
| `fit_headings` with a limit of 125,000 | 126,700 | The borders cost 363,000 instead of 213,000-244,000 |
| The same with 110,000; 90,000 | 138,900; 141,400 | 456,000; 522,000. The search does not converge. |
| Lower bound: each zone divided freely among the satellites in view for a whole tenure, at 60 instants | 41,000 | Not a schedule: it ignores successors, voters and routes |

So headings are exhausted, at 8% less load for half as much again across borders. The room is in using the neighbouring planes and slots, which needs a table for each position of the
constellation in place of the closed-form succession. That alone would not reach the peak either: at 410 cores, 64 perfectly even hosts would need 6.4 each. **The whole peak on 64
such hosts needs both about half of the cost and that spreading.**

I also tried coordinate descent from the 30 best host strides, because 64 hosts get no lower a share for their busiest (mean 5.4%, maximum 7.6%) than 48 (5.3%, 6.9%).
It gave 5.0% and 6.9% for 64, but 5.8% and 8.2% for 48, and no gain for 16 and 32. Not kept.

## Second series

These builds have standby copies, and e22d7177 is profile-guided and has [displaced owners](displaced-owners.md). The tunnel's round trip is at least 2 ms. No checked run lost a write or broke P1-P4.

| Run | Build | Hosts; scale; seconds | Steal | Cores; operations per core-second | Local send p50; p99, ms | Errors, with the warm-up | Violations of P5 | Longest stall: power loss; partition; half of the CPU time, ms |
|--:|---|---|--:|---|---|--:|--:|---|
| 6 | 4c046491 | 128; 1; 90 | 89 | 272; 6,563 | 333; 6,250 | 115,832,894 | 173,591 | No fault |
| 7 | 4c046491 | 32; 0.125; 225 | 26 | 52; 5,836 | 41; 276 | 5,967 | 1,531 | 1,054; 967; 401 |
| 8 | e22d7177 | 64; 0.25; stopped | 70 | 75 | | over 1,500,000 | Not checked | No fault |
| 9 | e22d7177 | 32; 0.125; 225 | 28 | 47; 6,497 | 41; 156 | 65 | **0** | 941; 1,056; 384 |
| 10 | e22d7177 | 64; 0.25; 225 | 67 | 81; 7,582 | 43; 274 | 60,917 | 5,036 | 1,026; **2,312**; 1,067 |
| 11 | e22d7177 | 128; 1; 90 | 111 | 214; about 11,000 | 81; 2,883 | 3.5%, without the warm-up | Not checked | No fault |

- Run 6 first started with ports in the machines' ephemeral range, and never became healthy. Its second start took 138 s, so the generators gave up once and were restarted.
- I stopped run 8 after 105 s, because two of its nine generator machines lost 3.8 and 4.9 cores to steal and had all but 1,000 of the errors. Run 10 repeats it on the same hosts, without those two and with seven more.
- Runs 8 and 9 were simultaneous, as were the start of run 10 and the end of run 9. In run 11, a starved generator machine ended the run before its check.
- The victims were the three busiest hosts seconds before the first fault. Power losses dropped no unsynced write.
- In run 10 the successor held both leases 1.0 s into the stalled write, which then took 1.3 s more. That is not diagnosed. Its errors also lasted 12 s into the last fault, while other hosts lost 4-5 cores to steal. The post reached 5 million followers in 1,624-2,087 ms in runs 7, 9 and 10.
- Runs 9 and 10 serve the same load for each host, 9,570 operations a second, so capacity grew with the hosts, but the time limits did not hold.
- Ten minutes at the whole peak, and faults at that size, were not tried.

## The script

Each step runs on one machine and contacts no other's shell, so the driver needs only a command that runs a string, and a site without one can call the steps itself. All five runs did that;
the driver has run only on loopback hosts, and never through `ssh`. It finds the busiest host by measuring, because the load moves to other hosts at every handoff.

A preload took 20-80 s on each host, and a cluster was healthy 10-25 s after its start. A rehearsal of the `full` profile on about 15 contended cores never became healthy, in 120 s, before
the start-up's directory searches were bounded.
