# Past runs

The published figures as of commit cc52f09. [docs/performance.md](../docs/performance.md) has the current ones.

Figures are from virtual machines with 32 AMD EPYC cores and one disk. Sections marked *0.4.0* were measured on builds shortly
before that version; the others are of version 0.3.0 (commit f94d69e) unless they say otherwise. *Steal* is the CPU time that the
machine's host gave to other tenants, in cores. From about one core of steal, tail latencies rise sharply. The *noisy machine* lost
3-8 cores for several seconds in most minutes, and its builds had no link-time optimization.

## Peak

```sh
cargo build --release --workspace
target/release/zimra-bench run scenarios/peak.toml --scale 0.028 --duration 45
```

*0.4.0.* All 1,584 satellites and the generators share one quiet machine, and serve 68,500 operations a second. Both versions ran
alternately. Every run kept every promise and had no error. **Version 0.4.0 costs about 40% more CPU time here, and no run of it met every
latency target. The goals of scale 0.1 and 20,000 operations per core-second are not met.**

| Three runs | 0.3.0, one worker | 0.4.0 (commit dbe3163), default settings | Target |
|---|--:|--:|--:|
| Seconds for which the machine's cores waited for its host | 1, 2, 2 | 3, 2, 12 | |
| Satellite cores | 13.9, 14.1, 14.7 | 19.8, 19.1, 21.2 | |
| Operations per core-second | **4,932, 4,858, 4,658** | **3,467, 3,594, 3,233** | 20,000 |
| Feed load p99, ms | 13, 20, **29** | **35**, 22, **292** | 25 |
| Local send p99, ms | 45, 54, **61** | **77**, 57, **605** | 60 |
| Far send p99 over its round trip, ms | 42, 56, **66** | **83**, 57, **658** | 60 |
| Delivery p99, ms | 195, 198, 203 | 298, 293, **812** | 400 |
| First load p99, ms | 322, 321, 323 | 337, 331, **754** | 400 |
| History page p99, ms | 296, 296, 299 | 320, 315, **756** | 400 |
| Feed lag p99, ms | 867, 867, 867 | 694, 867, 1,355 | 2,000 |
| Local send's handoff penalty, ms | 3.5, 2.8, 4.9 | 6.7, 8.0, **void** | 15 |
| Write pause p99 in a plane, ms | 7.1, 7.8, 8.6 | **20, 14, 123** | 10 |
| The same across planes | 20, **31**, 21 | 24.6, **26, 114** | 25 |
| Elections | 0, 0, 0 | 0, 0, **7** | |
| Handoff bytes per account | 892, 892, 895 | 1,450, 1,449, 1,449 | 4,096 |

The scenario of 0.3.0 set `worker_count = 1`. At scale 0.01, in one run each, the default of four workers took 15.9 cores with the old
threads and 10.9 with the new, against 9.0 for one worker. That explains about half of the difference. Conversation previews, the always warm
successor and the 17% more owners of the new schedule were not measured apart. Far routes are longer because of that schedule.

An operation of 0.4.0 takes 2.0 frames, 0.55 calls, 2.4 context switches and 0.22 syncs. An average owner serves only about 400 operations a second,
so few operations share a wake-up or a sync. The tag `baseline` served 1,225 operations per core-second at scale 0.01.

At scale 0.02 for 245 s, on the noisy machine, 0.4.0 also kept every promise with no error. That run needed 20 GB of disk, and its local send p99 was **197 ms**.

| Variant of version 0.1.0 at scale 0.01, 24-36 s | Result |
|---|---|
| None | Local send p99 51.2 ms, on 8.9 cores |
| `poll_interval_ms = 0` and `commit_interval_ms = 0` | Local send p99 36.8 ms, on 12.2 cores |
| `handoff_stride = 2`, with a minimum elevation of 17° | Local send p99 66.7 ms, on 7.4 cores, with about half the handoffs |

### Busiest satellite

**`scenarios/busiest_satellite.toml` has not been run at its full size, and an eighth of it misses the latency
targets.** That eighth is the load of one of its eight workers:

```sh
region=population.regions.busiest
target/release/zimra-bench run scenarios/busiest_satellite.toml --scale 0.0000001 --duration 85 --set warmup_s=60 \
  --set cluster.worker_count=1 --set population.messages_per_conversation=1 --set $region.cell_count=175 \
  --set $region.account_count=462500 --set $region.session_count=35000
```

It ran three times shortly before version 0.2.0, with `poll_interval_ms = 4`, on 8 cores of a shared 32-core machine whose load average was 35 to 80.
In each run one satellite held all 175 cells, served 28,500 operations a second and handed them off, with every
promise kept and no error. Clients retried up to 1,591 overload refusals.

| | Worst | Median | Best | Target |
|---|--:|--:|--:|--:|
| Operations per core-second, all satellites | **11,566** | 11,912 | 11,967 | 20,000 |
| Feed load p99, ms | **62** | 60 | 46 | 25 |
| Local send p99, ms | **92** | 89 | 72 | 60 |
| Handoff penalty: local send, feed load; ms | **30, 29** | 29, 12 | 11, -1 | 15 |
| Write pause p99, ms | **17.3** | 16.1 | 12.8 | 10 |
| The holder's cores | **1.3** | 1.3 | 1.3 | An eighth of 8 |
| The holder's memory, MB | 1,977 | 1,958 | 1,956 | An eighth of 17,180 |

Multiplied by eight, which is an extrapolation, the satellite needs 10 cores and 16 GB.

## Handoffs

Each figure is from one run unless a range is given. The targets are no error, a penalty of 15 ms, a write
pause of 10 ms in a plane and 25 ms across planes, and 4,096 bytes moved per account.

### Sweep

*0.4.0.* In `zimra-bench run scenarios/handoff_sweep.toml`, 30,040 sessions in 200 cells move within 10 s. Two of the four
sweeps go to a successor with a throttled link and a slow disk. **The scenario fails, and by more than with 0.3.0.** With conversation
previews in the log, replication alone needs 4.8 of that link's 5 MB/s, so sends queue and post notices starve until the throttle ends.

| In the region | 0.4.0, noisy machine | 0.3.0, two runs | Target |
|---|--:|--:|--:|
| Steal; satellite cores | 0.9; 11.0 | 1.8, 0.5; 14.5, 13.5 | |
| Errors | 0 | 0, 0 | 0 |
| Violations of P5's 10 s for feeds | **107** | 0, 0 | 0 |
| Local send penalty, ms | **123** | **17.1**, 0.8 | 15 |
| Slowest local send, faults included; ms | **442** | **387, 264** | 250 |
| Worldwide write pause p99: in a plane, across planes; ms | 7.7, 20.7 | 7.0, 19.0; 6.4, 19.6 | 10, 25 |
| Bytes per account | 1,615 | 958, 956 | 4,096 |

The plot (`--plot`) shows the second run of 0.3.0, with a point for every 2 s.

![Latency through four sweeps, with the handoffs and faults marked](../docs/images/handoff-sweep.svg)

A link too slow to warm the successor's cache delays the handoff. In version 0.2.0, with a quarter of the accounts and sessions
and a 0.7 MB/s link, 74 of 100 handoffs were late. During that fault no request failed, and the slowest local
send after the scheduled time took 87 ms. A fault that outlasts the [longest delay](../docs/architecture.md#a-handoff)
has not been measured.

### History size

`zimra-bench run scenarios/deep_history.toml` met every criterion, and every preloaded record read back. Its
regions change plane during the run, which had 24 cores and a steal of 2.0. The handoff penalty was 3.8 ms for local
sends and 1.1 ms for feed loads. Between the regions, bytes vary by 0.8%, and the median pause by 8.6% in a plane and
0.5% across planes.

| History | Bytes per account | Pause in a plane, p99 | Across planes, p99 | Local send p99 |
|---|--:|--:|--:|--:|
| 1x | 1,505 | 6.7 ms | 20.5 ms | 59.8 ms |
| 10x | 1,492 | 7.2 ms | 19.3 ms | 57.8 ms |
| 100x | 1,496 | 9.2 ms | 19.8 ms | 57.6 ms |

The local send p99 is set by the sends whose two cells are in different planes.

### Largest cell

One worker and its terminal threads serve the 500,000 accounts and 38,000 sessions of `scenarios/largest_cell.toml` at the
peak rates. These shortened runs have one handoff each, and no load elsewhere:

```sh
target/release/zimra-bench run scenarios/largest_cell.toml --scale 0.0000001 --duration 50 --set warmup_s=50 --set 'faults=[]'
```

Versions 0.2.0 and 0.3.0 ran alternately, three times each, on an otherwise idle machine. Each run served all 32,550
operations a second, with every promise kept and no error.

| Three runs | 0.2.0 | 0.3.0 | Target |
|---|--:|--:|--:|
| Steal | 0.0, 3.2, 0.2 | 0.0, 0.4, 0.5 | |
| Thousand operations per core-second, all satellites | **13.8, 13.0, 14.2** | **13.8, 13.4, 12.9** | 20 |
| Feed load p99, ms | 17, **41**, 17 | 15, 16, 16 | 25 |
| Local send p99, ms | 43, **79**, 43 | 39, 40, 41 | 60 |
| The cell's handoff penalty: local send, ms | 11.5, **47.7**, 8.9 | 1.2, 4.0, 2.7 | 15 |
| The same for feed loads | 9.8, -18.5, 1.8 | 1.4, 4.1, 2.5 | 15 |
| The same for far sends, from a few hundred samples | 11.7, **25.8**, 4.2 | 8.1, **17.8**, 9.5 | 15 |
| Far send penalty in all 17 cells, ms | 9.5, **41.2**, 1.4 | 13.2, **85.7**, 9.1 | 15 |
| Write pause, ms | 4.1, 5.5, 3.8 | 4.3, 3.8, 4.9 | 10 |
| Bytes per account | 839, 796, 817 | 858, 818, 839 | 4,096 |
| The holder's cores | 1.06, 1.17, 1.05 | 1.16, 1.19, 1.20 | |

The holder used up to 2.4 GB. Cells whose owners were loading its checkpoint had a local send p99 of at most 42 ms.

**A failover of so large a cell misses the 1.5 s target.** Pausing the owner of 30,000 sessions stalled writes for 1,757 ms,
in one run of a build shortly before 0.3.0 on a busy machine.

### One hour

One run of `scenarios/soak.toml` with version 0.2.0, on 3 cores of a busy machine, handed each of 32 cells off at least
359 times. It met every criterion, kept every promise and had no error.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Last third over the second |
|---|--:|--:|--:|--:|--:|--:|--:|
| Requests per second, of which about 1,430 are reads | 1,736 | 1,748 | 1,740 | 1,738 | 1,737 | 1,737 | |
| Memory of 32 satellites, MB | 464 | 509 | 517 | 521 | 524 | 524 | 1.0% |
| Logs, MB | 42 | 45 | 44 | 44 | 42 | 45 | -1.2% |
| Handoff bytes per account | 2,259 | 2,405 | 2,443 | 2,470 | 2,481 | 2,485 | 1.1% |
| Archive, MB | 122 | 344 | 516 | 638 | 777 | 890 | 44% |

After one archive holder was wiped and another rolled back, 1,878 batches were repaired, and all 1,097,484 writes and
24,489 preloaded records read back right.

After an import that took satellites to 200 MB, the largest kept 13 MB once idle, in two runs. It was also an
archive holder.

## Failover

*0.4.0.* A fault's stall is the longest local send or post in the cells that it struck, retries included. These
are from one 30-minute run of `zimra-bench run scenarios/all_faults.toml` on the noisy machine, beside other runs: 442 faults, 6,968
handoffs and 8.8 million checked operations. The target is 1.5 s.

| Fault | Role of its satellite | Faults | Median | Maximum |
|---|---|--:|--:|--:|
| Kill | owner | 34 | 847 ms | 971 ms |
| Pause | owner | 53 | 820 ms | 1,291 ms |
| Cutoff, both ways or one | owner | 68 | 883 ms | **1,666 ms** |
| Any kind | owner | 410 | 789 ms | **1,666 ms** |
| Any kind | due to take over | 223 | 82 ms | 996 ms |
| Any kind | follower; writes whose routes stayed intact | 320 | 51 ms | 520 ms |
| Any kind | follower; writes whose route crossed a failed router or link | 56 | 215 ms | 296 ms |

The run kept every promise and had no unexpected error. **Two stalls missed the target,** both after an owner's inbound links were cut.
They are not diagnosed. Version 0.3.0's longest stall was 1,376 ms.

Losing a follower is not free. If it routes between the other two voters, or between two cells, writes wait 200 ms
until routes detour. Stalls of overlapping faults add up; the [journal](failover-tail.md) has an example.

### A busy satellite

*0.4.0.* In `zimra-bench run scenarios/busy_failover.toml`, a satellite with a quarter of the former busiest one's load loses power, in a cluster
that serves 62,000 operations a second. Both versions ran alternately on a quiet machine. Every run kept every promise.

| Three runs | 0.3.0 | 0.4.0 (commit dbe6ead) | Target |
|---|--:|--:|--:|
| Errors while the sessions start | **554**, 0, **2,329** | 0, 0, 0 | 0 |
| Later errors | 0, 0, 0 | 0, 0, 0 | 0 |
| Write stall, ms | 1,249, 1,280, 1,061 | 1,137, 1,043, 1,212 | 1,500 |
| Local send p99, ms | **78**, 49, **126** | 47, **218, 63** | 60 |
| Feed load p99, ms | **50**, 18, **99** | 13, **78**, 25 | 25 |
| Seconds for which the machine's cores waited for its host | 8, 5, 24 | 3, 36, 6 | |
| Satellite cores | 14.2, 13.6, 15.1 | 12.4, 12.7, 13.8 | |
| Busiest satellite: MB | 4,605, 4,441, 4,487 | 5,572, 5,606, 5,681 | |

On the noisy machine, a slightly earlier build **had 57,080 errors and 5 late writes** when 7 cores were withheld while its sessions started. It
recovered with the machine, and its failover caused no error.

**`busy_failover_successor.toml` failed** in its one run there, beside `all_faults.toml`. The satellite had already taken some cells when it lost
power, and the machine had no idle core for 3 s: writes stalled for 3,088 ms, 4 were answered late, and 9,868 requests were refused.
**`busy_failover_ground_loss.toml` failed too,** with 1.7 cores of steal on average: a stall of 5,620 ms, 13 violations of P5, and 102,000 errors, most of
them before the fault. `busy_failover_far_follows.toml` has not been run at its full size.

### Stale owners

*0.4.0.* **`zimra-bench run scenarios/stale_owner.toml` failed in its one run,** on the noisy machine, beside `all_faults.toml`. Version 0.3.0
passed once there alone, and failed on another machine with 206,601 errors.

| | Measured | Target |
|---|--:|--:|
| Steal; satellite cores | 0.4; 17.9 | |
| Faults; writes that started under an owner about to be deposed | 130; 7,112 | |
| Violations of P1-P4 | 0 | 0 |
| Writes unanswered for 2 s | **287** | 0 |
| Errors; those outside faults | 1,164; **11** | 0 outside |
| Longest stall: kill, pause, cutoff; ms | **9,847, 9,847, 2,080** | 1,500 |
| Local send p99; feed load p99; ms | **176; 91** | 60; 25 |

All errors fell within 20 s, in which a busy owner was killed during 3-6 cores of steal and its neighbour was then paused.

## Fan-out

In `zimra-bench run scenarios/far_fanout.toml`, three posts go from Tahiti to 5 million followers in 300 cells. The
scenario adds 2 ms to each hop. One run, with a steal of 0.6, met every criterion.

| Figure | Measured | Target |
|---|---|---|
| One-way route to a follower: median, maximum | 98 ms, 148 ms | Median of 80-150 ms |
| Post to the last of 600 followers who poll every 100 ms, two posts | 1,310 and 1,408 ms | 2 s |
| The same, with the author's owner killed 60 ms after the post | 1,909 ms | 10 s |
| Rise of the send p99 in the 2 s after a post | 1.0% (to 210 ms) | 10% |
| First load p99 | 364 ms | 400 ms |

Far sends dominate the send p99. In the 2 s after a post, the p99 of local sends alone was 51.7 ms, against
41.7 ms over the run, and that of feed loads was 16.6 ms, against 11.5 ms. All satellites share the machine's cores for
the 15 million feed appends of a post.

## Overload

[overload.md](../docs/overload.md) describes the mechanisms. Goodput counts feed loads, sends and posts that succeed
within 2 s. Each figure is from one run unless two are given.

### One city

*0.4.0.* The city of `zimra-bench run scenarios/overload.toml` is one cell with 400,000 accounts and 30,000 sessions. It gets five times
its peak for a minute, and later all its sessions reconnect at once. **The run kept every promise, but missed 11 latency criteria.** It
shared the noisy machine with `all_faults.toml`. The run of 0.3.0 was on another machine, with up to 6.7 cores of steal.

| Criterion | 0.3.0 | 0.4.0 | Limit |
|---|--:|--:|--:|
| Writes unanswered for 2 s; deliveries overdue by 10 s | **114,769; 1** | 0; 0 | 0 |
| Writes that ended with an unknown outcome | **161,000** | 0 | 0 |
| Errors outside the events | **73,800** | 0 | 0 |
| Memory of the busiest satellite | 2,641 MB | 3,195 MB | 4,000 MB |
| Other cities' local send p99: at five times the city's peak; after the reconnect | **958**; 57 ms | **87; 64 ms** | 60 ms |
| The city's p99 from 5 to 10 s after each event: local send; feed load | **1,936; 647 ms** | **98; 48 ms** | 60; 25 ms |
| Worldwide p99 outside the events: local send; feed load | **684; 203 ms** | **80; 39 ms** | 60; 25 ms |

The cell's one worker thread is the limit. Goodput during the overload was 68,900 operations a second. The reconnect brings it 150,000
queued writes and 30,000 conversation lists; 176,000 requests were refused in the next 10 s, and none after that.

### Whole machines

*0.4.0.* **When a whole machine is out of CPU time, P5's time limits are missed, and 0.4.0 is worse than 0.3.0.** It has no election and
recovers at once. These are single runs of `scenarios/saturation.toml` with the satellites confined to two cores by `taskset`, and no steal.

| | 0.3.0 | 0.4.0 | Target |
|---|--:|--:|--:|
| Goodput a second, of 14,750 and then 29,400 offered | 14,430; 25,600 | 12,350; 19,480 | |
| Writes unanswered for 2 s | 0 | **2,793** | 0 |
| Writes that ended with an unknown outcome | **1** | **648** | 0 |
| Elections; errors from 5 s after the overload | 0; 0 | 0; 0 | 0; 0 |
| Local send p99 from 5 s after the overload | 39 ms | 84 ms | |

At `--scale 0.004` on the same two cores, **0.4.0 had 135,500 unanswered writes and 830 late feed entries.**

Hosts that are short of packets have been run only with earlier versions. At `peak.toml --scale 0.05` on 8 hosts of 8 cores, those answered up to
940,000 writes late and **did not recover while the load lasted**. No run lost a write. In [simulation](../docs/testing.md#load-scenarios), 0.4.0 keeps
86% or more of such a host's goodput.

## Many machines

**The whole peak has not been served.** The highest load that kept every promise is 8% of it, or 10% with more
sessions per connection, and no run met every latency target.

These runs used version 0.3.0 (commit f94d69e) and 1,584 satellites. The hosts are AMD EPYC virtual machines of 8 cores,
whose speed differs by up to a factor of 2 and which lose up to 4 cores to other tenants. Their network is a
single-threaded user-space tunnel with a round trip of 2-3 ms. There is one
[generator machine](../docs/benchmarks.md#several-machines) of 4 cores for each 0.005 of scale. Every operation was checked, and
every acknowledged write read back, except deleted posts.

Each column is one run of `scenarios/peak.toml` for 250 s. All kept every promise and showed no error in that time.

| Hosts | 8 | 32 | 32, more sessions per connection | Target |
|---|--:|--:|--:|--:|
| Scale; `worker_count` | 0.02; 1 | 0.08; 2 | 0.1; 3 | |
| Operations a second | 49,042 | 195,630 | 244,842 | |
| Operations per server core-second | **3,130** | **4,465** | **4,445** | 20,000 |
| Local send p50, p99; ms | 33, **62** | 41, **99** | 44, **124** | 60 |
| Its maximum, ms | 150 | 344 | 4,772 | |
| Its handoff penalty, ms | 6.1 | 9.0 | **19.1** | 15 |
| Far send p99 over its round trip, ms | **60.2** | **98** | **122** | 60 |
| Feed load p99, ms | **26** | **53** | **57** | 25 |
| Write pause p99: in a plane, across planes; ms | **14**, 22.5 | **26, 25.2** | **49, 38** | 10, 25 |
| Delivery p99; first load p99; ms | 217; 334 | 228; 345 | 248; 364 | 400 |
| Busiest satellite: cores; MB; Mbit/s | 0.5; 640; 27 | 1.5; 2,486; 96 | 1.6; 3,043; 127 | |
| Busiest host: packets a second; load of its tunnel thread | 46,000; 71% | 73,000; 80% | 74,000; 86% | |

The last column has `load.sessions_per_terminal = 1024` instead of 32, and `load.batch_interval_ms = 8`.

**The tunnel of the busiest host is the limit.** It saturates at 70,000-120,000 packets a second. Further hosts
help little, because one satellite owns about 7% of the users: at the whole peak, its clients alone would send
and receive 480,000 packets a second (extrapolated). So although 32 hosts served 4.0 times the load of 8, their
capacity is only an estimated 2 to 2.5 times as high. The busiest of 8 hosts has 16% of the users, and the busiest of 32 has 8.4%.

### Power loss under load

The host with the most packets lost power for 20 s, once in each run. There were two workers per satellite.
`whole_peak.toml` adds a post to 5 million followers.

| | `whole_peak.toml` for 600 s | `peak.toml` for 50 s | Target |
|---|--:|--:|--:|
| Hosts; scale | 24; 0.04 | 32; 0.08 | |
| Operations a second | 98,229 | 195,453 | |
| Promises | kept | kept | |
| Longest write stall | 1,295 ms | **2,687 ms** | 2 s |
| Errors; local sends and posts among them | 0; 0 | **6,547**; 0 | |
| The host that took over: packets a second | 72,000 | 99,000 | |
| Post to the last polling follower | 1,611 ms | | 2 s |
| Local send p99; feed load p99 | **68; 40 ms** | | 60; 25 ms |
| Operations per server core-second | **3,273** | **4,451** | 20,000 |
| Busiest satellite: cores; MB; Mbit/s | 1.0; 1,673; 126 | 1.9; 2,338; 142 | |

**The 2 s target holds only with slack,** because one other host takes nearly all of a lost host's load. In the second run
its tunnel thread was 98% busy, and feed loads that missed its cache waited for up to 10 s. On 16 hosts at scale 0.04
(commit 0916c2f with added tracing), four losses stalled writes for 1.3, 1.5, **3.1 and 8.4 s**, and **878 writes had no
answer for 2 s**. The [journal](host-failover.md) has the analysis.

### Host faults

These are real faults on 8 hosts of 4 cores, in one run of `scenarios/host_faults.toml --scale 0.002` (4,900
operations a second). It kept every promise and met the target of 2 s.

| Fault of one host | Longest stall |
|---|---|
| Power loss | 1,361 ms |
| Partition from all machines; from the other hosts, outbound; inbound | 1,123; 1,010; 1,546 ms |
| Pause of 8 s | 1,161 ms |
| Clock step of 3 s, and back | 62 ms |
| Disk limited to 20 operations a second | 541 ms |
| Destroyed, and replaced with an empty one | 1,166 ms |

In another run all hosts lost power and restarted at once. No acknowledged write was lost, and every group recovered.
A satellite's cells stalled for 4.3 s at the median and 9.9 s at most. **1,468 writes had no answer from a satellite for 2 s,**
so the run breaks P5, which is promised for one fault at a time.

## Peers

```sh
cargo build --release --workspace
taskset -c 28-31 target/release/zimra-bench compare --duration 3   # 9 minutes
target/release/zimra-bench compare --system zimra --runs 1         # Zimra alone
```

`valkey-server` (with TLS) and `nats-server` (2.10.4 or later) must be on `PATH`. These figures are
from Valkey 9.1.0 (conda-forge) and NATS 2.15.1 (Debian), on 4 of the 32 AMD EPYC vCPUs of a KVM
guest with one virtual disk. Other jobs kept most of its other cores busy. Each system ran three times, in turn.

| Operation | Batch | System | Per core-second: worst | Median | Best | Per second, worst run | Zimra's worst / worst | Zimra's worst / best |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| send | 1 | zimra | 18214 | 19814 | 20238 | 27721 |  |  |
| send | 1 | zimra-cells | 14837 | 14858 | 15545 | 23682 |  |  |
| send | 1 | valkey | 11201 | 11924 | 12809 | 14257 | 1.63 | 1.42 |
| send | 1 | nats | 1311 | 1412 | 1780 | 1647 | 13.89 | 10.23 |
| send | 16 | zimra | 36243 | 38211 | 43623 | 68545 |  |  |
| send | 16 | zimra-cells | 24598 | 25296 | 27121 | 42615 |  |  |
| send | 16 | valkey | 29195 | 30833 | 34635 | 39043 | 1.24 | 1.05 |
| send | 16 | nats | 5413 | 5510 | 8140 | 7998 | 6.70 | 4.45 |
| page | 1 | zimra | 30878 | 34405 | 39513 | 31256 |  |  |
| page | 1 | valkey | 11947 | 12705 | 13016 | 11872 | 2.58 | 2.37 |
| page | 1 | valkey-inline | 29457 | 31278 | 31768 | 29284 | 1.05 | 0.97 |
| page | 1 | bare-socket | 53119 | 53360 | 77741 | 46738 | 0.58 | 0.40 |
| page | 16 | zimra | 99973 | 112373 | 120753 | 88076 |  |  |
| page | 16 | valkey | 38244 | 44526 | 47911 | 38132 | 2.61 | 2.09 |
| page | 16 | valkey-inline | 92578 | 98419 | 150314 | 92316 | 1.08 | 0.67 |
| page | 16 | bare-socket | 387922 | 389906 | 437385 | 302620 | 0.26 | 0.23 |

Comparing medians, Zimra does 1.2 to 1.7 times Valkey's sends within one cell, and 0.8 to 1.2 times
between cells. It does 2.5 to 2.7 times the pages of Valkey with ids, and 1.1 times those of Valkey
with inline posts. Unbatched pages reach 64% of the bare socket. **Neither the target of twice the best peer nor
that of 70% of the bare socket is met.**

| Median CPU time within one cell | Measured | Estimated floor ([roofline](roofline.md)) |
|---|--:|--:|
| Send: unbatched, batched | 50, 26 us | 19, 8 us |
| Page: unbatched, batched | 29, 8.9 us | 17, 5.7 us |

| System | What runs |
|---|---|
| `zimra` | 32 satellites with one worker each, and all accounts in one cell. Link emulation, authentication, rate limiting, deduplication, inboxes, checkpoints and the archive are on. |
| `zimra-cells` | The same with 64 cells, and the members of every conversation in different cells |
| `valkey` | Sends: a primary and two replicas with `appendfsync always` and no log rewrite; `XADD`, and one `WAITAOF 1 1` a batch. Pages: one server without persistence; `LRANGE` and `MGET`. |
| `valkey-inline` | One `LRANGE` of a list that holds copies of the posts |
| `nats` | One JetStream stream with three replicas, `sync_interval: always`, message ids and `GOMAXPROCS=1` |
| `bare-socket` | One thread that answers with a constant 4,000 bytes |

- All servers share three cores, and the clients use the rest, which here limits the fastest systems'
  rate per second. All connections use TLS 1.3. The CPU time is the user and system time of every server process.
- The loop is closed, with 1,024 connections unbatched and 256 batched. Every answer is checked.
- Keys are Zipf-distributed (0.99) over 100,000 conversations or feeds. A message has 150 bytes. A page
  has 20 posts of about 200 bytes, chosen uniformly from 100,000.
- NATS does better with few connections. With `--connections 16 --batch 128 --keys 20000`, one run gave
  14,000 sends per core-second for NATS, 42,000 for Valkey and 55,000 for Zimra.
- A run has no handoff and no event stream, and ends before most messages are archived.

## Routes

```sh
target/release/zimra-bench routes   # 3 minutes
```

It sends 21 requests, one at a time, for each route, interface and input, to the `dev` constellation
with link emulation and no handoff. HTTP replies are compressed. These figures are from one run at commit b2fa484, on 16
cores of the same machine that builds also used, which delays the HTTP client's threads most.

| Input | Follows, followers, blocks, replies | Members | Conversations | Messages | Sessions | Written text | Page |
|---|--:|--:|--:|--:|--:|--:|--:|
| Small | 20 each | 3 | 20 | 100 | 2 | 100 B | 20 |
| Large | 10,000 each | 1,024 | 5,000 | 1,000,000 | 100 | 16 KiB | 200 |

| Median (maximum), ms | Small, Rust | Small, HTTP | Large, Rust | Large, HTTP |
|---|--:|--:|--:|--:|
| `POST /v1/accounts` | 135.9 (207) | 141.1 (170) | 183.6 (428) | 180.6 (485) |
| `GET /v1/accounts/lookup?handle=*` | 20.9 (24) | 23.2 (27) | 23.9 (30) | 25.0 (33) |
| `GET /v1/sessions` | 6.5 (7) | 9.6 (13) | 6.5 (10) | 10.0 (14) |
| `PUT /v1/accounts/me/password` | 159.7 (320) | 162.1 (364) | 111.7 (220) | 126.0 (259) |
| `DELETE /v1/sessions/*` | 19.7 (22) | 19.9 (24) | 18.0 (24) | 19.1 (31) |
| `POST /v1/sessions` | 95.9 (160) | 147.3 (276) | 73.0 (127) | 112.2 (224) |
| `GET /v1/feed?limit=*` | 6.5 (14) | 9.5 (16) | 6.8 (14) | 12.5 (24) |
| `GET /v1/feed?limit=*&since=*` | 6.6 (9) | 9.5 (12) | 7.8 (14) | 9.0 (18) |
| `GET /v1/posts/*` | 6.7 (7) | 9.2 (13) | 7.4 (32) | 11.7 (16) |
| `GET /v1/posts/*/replies?limit=*` | 14.5 (24) | 17.6 (24) | 8.3 (18) | 13.2 (17) |
| `GET /v1/accounts/*/posts?limit=*` | 6.7 (7) | 9.3 (13) | 6.1 (29) | 9.7 (14) |
| `POST /v1/posts` | 20.6 (28) | 20.9 (28) | 19.3 (35) | 20.9 (32) |
| `DELETE /v1/posts/*` | 19.8 (25) | 20.3 (33) | 20.2 (32) | 20.3 (52) |
| `GET /v1/accounts/me` | 6.6 (13) | 9.4 (12) | 6.6 (24) | 10.2 (17) |
| `GET /v1/accounts/*` | 14.8 (17) | 16.2 (21) | 6.8 (11) | 10.1 (16) |
| `PATCH /v1/accounts/me` | 19.2 (29) | 21.0 (28) | 20.6 (46) | 22.2 (30) |
| `GET /v1/following?limit=*` | 14.8 (21) | 16.7 (25) | 7.1 (31) | 8.6 (20) |
| `GET /v1/blocks?limit=*` | 14.6 (19) | 16.4 (19) | 7.3 (10) | 10.9 (17) |
| `DELETE /v1/following/*` | 37.0 (45) | 39.2 (45) | 31.1 (47) | 31.5 (47) |
| `DELETE /v1/blocks/*` | 36.8 (48) | 39.0 (48) | 31.1 (40) | 32.1 (37) |
| `PUT /v1/following/*` | 43.9 (60) | 48.1 (53) | 29.0 (68) | 32.3 (52) |
| `PUT /v1/blocks/*` | 39.0 (46) | 40.3 (53) | 31.2 (55) | 34.2 (53) |
| `GET /v1/conversations/*/messages?limit=*` | 6.6 (9) | 9.4 (15) | 27.9 (34) | 32.0 (38) |
| `GET /v1/conversations/*/messages?limit=*&after=*` | 6.7 (10) | 9.2 (15) | 28.9 (39) | 32.1 (40) |
| `GET /v1/conversations/*/messages?limit=*&before=*` | 6.7 (10) | 10.1 (16) | 28.0 (31) | 31.4 (37) |
| `POST /v1/conversations/*/messages` | 17.6 (28) | 21.3 (27) | 19.2 (24) | 23.0 (33) |
| `DELETE /v1/conversations/*/messages/*` | 17.0 (27) | 20.2 (28) | 41.6 (49) | 43.2 (60) |
| `PUT /v1/conversations/*/read` | 17.8 (32) | 21.3 (28) | 19.2 (25) | 23.9 (32) |
| `GET /v1/conversations?limit=*` | 7.2 (10) | 8.8 (16) | 7.6 (14) | 11.4 (18) |
| `GET /v1/conversations?limit=*&since=*` | 5.9 (8) | 9.4 (15) | 6.5 (9) | 9.3 (14) |
| `GET /v1/conversations/*` | 6.0 (12) | 10.0 (18) | 7.5 (14) | 12.7 (18) |
| `PATCH /v1/conversations/*` | 19.1 (27) | 21.5 (33) | 26.0 (36) | 25.7 (34) |
| `PUT /v1/conversations/*/members/*` | 16.1 (25) | 20.2 (28) | 20.1 (32) | 20.3 (37) |
| `DELETE /v1/conversations/*/members/*` | 16.9 (25) | 20.1 (24) | 16.4 (30) | 20.8 (28) |
| `POST /v1/conversations` | 19.3 (24) | 20.3 (35) | 21.7 (36) | 29.1 (42) |
| `GET /v1/events` | 5.7 (7) | 8.9 (16) | 5.7 (8) | 9.4 (19) |
| `zimra status` | 72.5 (95) |  | 52.8 (102) |  |

Latency follows round trips, not size: about 7 ms for the ground link, 8-13 ms for a commit or a call to
another satellite, and 23 ms for the archive. The three slowest routes compute password hashes. Each
input has its own cluster of 16 neighbouring cells, so an input is also faster when more of them
share a satellite.

### CPU time of the terminal and the client

These are three runs of 2 s, from before version 0.3.0, on 4 cores of the shared machine, with 128 requests in flight: `wrk -t1 -c128` against
`zimra up` over plain HTTP, and 128 tasks that call `Session::get_feed`. The satellites are not counted. The page
has 20 posts: 7.7 KB of JSON, or 2.7 KB compressed.

| Requests per core-second | Rust client | Terminal | Terminal with gzip |
|---|--:|--:|--:|
| Empty refresh | 110,000-140,000 | 20,400-21,300 | not compressed |
| Feed page | 56,000-59,000 | 11,600-12,000 | 6,400-7,000 |

## Development builds of 0.5.0

In three alternating runs of `peak.toml --scale 0.028 --duration 24` on 32 cores, with up to 0.37 of steal, 0.4.0 served 4,058, 3,808 and 3,778 operations per
core-second, and e1afc13 3,810, 3,667 and 3,630. That build neither confirmed reads nor logged every preview. All six kept every promise with no error; two of each
missed a latency target. In three more runs each, on another machine, both 0.4.0 and a later build failed in the preload.

## Many machines, version 0.4.0

These runs of version 0.4.0 use city gateways, with p99 limits of 100 and 50 ms, on virtual machines whose network is a
single-threaded tunnel with a round trip of 2-3 ms. Such a host saturates at about 4 of its 8 cores, and one that loses cores to steal decides the run.
No run lost a write or gave a wrong answer. An account takes **26-30 KB** of memory and **18-20 KB** of disk.

| Hosts × cores | Scale; seconds | Steal | Operations per core-second | p99: local send; feed load, ms | Errors | Violations of P5 |
|---|---|--:|--:|--:|--:|--:|
| 13 × 8, two runs | 0.05; 85 | 1.9, 4.5 | **5,457, 4,995** | 52, **189**; 29, **161** | 0 | 0 |
| 11 × 8, best of three | 0.1; 150 | 2.0 | **7,335** | **173; 91** | **2,552** | 0 |
| 11 × 8, worst of three | 0.1; 150 | 4.7 | **6,860** | **1,952; 1,273** | **950,883** | **29,801** |
| 36 × 8, an earlier build | 0.25; 80 | 40 | **8,477** | **372; 241** | **84,936** | **47** |
| 496 × 1, with 24 resets of owners | 0.01; 250 | 8.7 | **2,030** | 94; **56** | 0 | 0 |

In `gateway_peak.toml` at scale 0.07 on 13 hosts, the busiest host really loses power for 20 s, and is later partitioned for 20 s.

| | Post to 5 million followers, ms | Stall, ms | Errors | Violations of P5 | Local send p99.9, ms |
|---|--:|--:|--:|--:|--:|
| Two runs | 1,201, 1,522 | 1,687, 1,539 | 0, 0 | **575, 42** | 916, 1,153 |

Those violations are [partly diagnosed](bugs/write-waited-for-a-hedge.md). Three runs without the [last fix](host-failover.md) had none, but stalled for 8.2 s.

## Failover, version 0.4.0

Each row is one run, which kept P1-P5.

| Scenario | Build | Stall, ms | p99: local send; feed load, ms | Verdict |
|---|---|--:|--:|---|
| `busy_failover` | 0.4.0 | 1,072 | 54; 19 | Passed |
| `busy_failover_successor` | 0.4.0 | 1,450 | **160; 75** | **4 latency criteria failed** |
| `busy_failover_ground_loss` | 0.4.0 | 1,189 | **198; 176** | **5 latency criteria failed** |

With too little CPU time, `busy_failover`, `far_fanout` and `handoff_sweep` [broke P5](missed-time-limits.md#real-clusters).

## Peers, version 0.4.0

These figures are of version 0.4.0, on a shared machine with slower Xeon cores.

```sh
taskset -c 28-31 target/release/zimra-bench compare --duration 2 --runs 3 --system zimra,valkey,bare-socket
```

| CPU time of three runs, us | Zimra | Valkey 9.1.0 | Bare socket | [Roofline](roofline.md) |
|---|--:|--:|--:|--:|
| Send | 27-34 | 47-54 | | 19 |
| Send, in batches of 16 | 16-20 | 22 | | 8 |
| Feed page | 17-21 | 43-48 | 10-14 | 17 |
| Feed page, in batches of 16 | 6.9-7.8 | 15-18 | 2.1-2.2 | 5.7 |

Zimra does **1.6-1.8 times** Valkey's sends (target: 2), and **61-66%** of the bare socket's pages (target: 70%).

## Cost of 0.5.0

Version 0.5.0 served 19% fewer operations per core-second than 0.4.0 in three alternating runs of `peak.toml --duration 60`: 1,788-1,874 against 2,247-2,298.
Its local send p99 during handoffs was 72-73 ms against 45. A quorum confirms each of its reads, it logs every preview, and a send to another cell takes two commits.

## What a run needed before 0.6.0

These figures are from runs of up to 200,000 accounts on a 32-core AMD EPYC virtual machine shared with builds.

| Resource | Amount |
|---|---|
| Disk after the preload | About 9 KB for each account, in logs and archives |
| Generators | 29-43 us for each operation through city gateways; see [below](#cost-of-generators-and-memory-by-part) |
| History | About 135 bytes of disk for each operation |

On 11 hosts of 8 cores, after ten minutes of `peak.toml` at scale 0.1, the satellites use 120 GB of memory and 80 GB
of disk. With city gateways, its generators need 8 cores.

## Cost of generators, and memory by part

These are the ranges of three runs of a build shortly after 0.5.0, on a quiet 32-core AMD EPYC virtual machine, with 800,000 accounts and 49,000 operations a second:

```sh
zimra-bench run scenarios/peak.toml --scale 0.02 --duration 30 --set warmup_s=50 --set cluster.zone_resolution=3 \
    --set load.sessions_per_terminal=4096 --set load.batch_interval_ms=6
```

Its four generators use 38-40 us of CPU time an operation. About 40% of that is the kernel's, because most gateways have too few
sessions for their requests to share a packet. On the `dev` profile, one generator with 55 sessions a gateway uses 29-38 us.

| | All 1,584 satellites | Above an empty cluster |
|---|--:|--:|
| CPU time, cores | 16.6-18.3 | 16.4-17.9 |
| Private memory, GB | 26.8-27.2 | 23.2-23.5 |
| Allocator | 10.8-11.7 | 9.1-9.9 |
| Cell state | 9.9-10.0 | 9.9-10.0 |
| Connections | 0.9-1.5 | 0.7-1.3 |
| Archive | 1.2 | 1.2 |
| Caches | 0.9 | 0.9 |
| Workers | 0.5 | 0.5 |
| Logs | 0.3 | 0.3 |
| Share of these [parts](../docs/operations.md#memory-and-waiting) | 93.6% | 99.7% |

The p99 of a worker thread's lateness is 3.8-4.1 ms, and 7.7-8.2 ms on the worst satellite. The round trip that confirms a read
has a median of 9-10 ms and a p99 of 15-21 ms.

## Preload times, shortly after 0.5.0

These are the times from the start of `run` to its line `warming up`, on a quiet 32-core AMD EPYC virtual machine whose disk writes 1.5 GB/s.

| Scenario | Accounts | Build | Until the warm-up | Runs |
|---|--:|--:|--:|--:|
| `peak.toml --scale 0.025` | 1,000,000 | 7.8-8.6 s | 17.4-18.1 s | 3 |
| The same, as the first run of a new machine | 1,000,000 | 10.9 s | 25.6 s | 1 |
| `hot_cell.toml` | 504,000 | 10.4-10.8 s | 18.4-19.1 s | 3 |
| `peak.toml --scale 0.04` through gateways | 1,600,000 | 15.1-15.8 s | 26.6-27.9 s | 2 |

At scale 1, one of 64 hosts took 920 core-seconds and 7.4 GB of memory on 32 threads.
