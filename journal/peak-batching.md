# Batching on a fleet of lightly loaded satellites

## Problem

The [baseline](baseline.md) spent nine wake-ups and one sync on each operation. At scale 0.01 an average
owner serves 150 operations a second, so nothing batches by itself.

## Steps

`scenarios/peak.toml` at scale 0.01, on a fresh 32-core virtual machine per group of runs. Each row is **one
run**, of 22-72 s unless noted, and the hosts had other tenants. Repeats were not alternated. The three runs
of step 3 (one with kills) gave 8.9, 9.2 and 9.3 cores, so a difference under 0.5 cores proves nothing.

| Step | Cores | Worker waits/s | Syncs/s | Control frames/s | Feed p99 | Local send p99 | Post p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Baseline (300 s) | 20.1 | 230,000 | 23,700 | | 267 ms | 283 ms | 273 ms |
| 1 | 11.3 | 72,000 | 15,300 | 35,000 | 13.5 | 55.7 | 45.7 |
| 2 | 9.6 | 66,000 | 10,800 | 26,700 | 12.1 | 54.0 | 30.4 |
| 3 | 8.9 | 63,000 | 10,900 | 23,700 | 11.5 | 51.2 | 29.0 |
| 3, with `poll_interval_ms` and `commit_interval_ms` at 0 | 12.2 | 104,000 | 15,200 | 28,300 | 10.4 | 36.8 | 22.0 |

1. One worker instead of four. The receiver holds emulated delay. A busy worker polls every 3 ms. The third
   voter gets its entries with each heartbeat.
2. Commits start in rounds 8 ms apart, and notices join a round or a heartbeat. The third voter waits for
   every fourth heartbeat. Message notices gather for 50 ms, not 20. The directory has 16 shards, not 64.
   The previous owner stays a voter before a plane change. This run included the affinity trials below.
3. The third voter's batch is capped at 96 entries, a standby gets every second heartbeat, and post notices
   commit in steps over up to 320 ms. Cheaper feed and send paths landed in the same interval.

Only the last row isolates a change: the two intervals save 27% of the CPU, and cost 14 ms at the local send
p99. The other changes were measured only in these bundles. The drop in post p99 in step 2 is what the voter
change predicts: 2.2% of cells had both followers in the next plane, 33 ms away and back.

## Decisions

- **The receiver now holds frames**, which [link-emulation.md](link-emulation.md) had rejected. A worker that
  polls on an interval would otherwise add a wait at both ends of each hop. Each connection estimates its
  peer's clock from above, so a delay is never shortened. Holding frames at the sender to merge their packets
  was rejected, because a real network gives no such saving.
- **The log keeps its thread.** A sync costs about 165 µs and 4.2 context switches. An inline sync would save
  one of them and a worker wake-up, but a stalled disk would then stop reads. Not built.
- **Offline accounts stay in their cell.** Archiving them was not built. A handoff moves 968 bytes an account,
  which extrapolates to 3.7 Gbit/s at the whole peak and is within the goal of 4.

## What failed, and wrong guesses

- **I budgeted 20 µs a wake-up and expected scale 0.1.** Workers used about 100 µs per context switch, work
  included, and doubling the load added 190 µs per operation. A profile was flat: the top symbol had 4%, and
  system call stubs and first accesses led the list. Cache and TLB misses are my explanation; I did not
  measure them.
- **Huge pages for satellites showed no gain.** At scale 0.02, step 2 with `thp:always` used 14.4 cores and
  32 GB, and step 3 without used 13.5 and 23 GB. There was no control on the same commit.
- **Pinning** each process, in 4 s phases of one run, gave 7.5, 6.7 and 6.9 worker cores for sets of 8, 2 and
  1 CPUs, against 7.6-8.7 unpinned. Sets of two are worth a longer trial, but help only shared hosts.
  `SCHED_BATCH` gave 8.3.
- **Capping batches did not fix the tail at scale 0.02.** Feed p99 went from 44 to 39 ms. The cause is open.
- **A sync loop understates the cost of a sync.** It blocked 2.3 times per sync, and 3.4 times with 10 ms
  between syncs, probably to write the changed modification time. `O_DSYNC` blocked no less.
- **Deferring entries by time alone** let the third voter fall behind the log limit and need a checkpoint.
  Five existing tests caught it. Entries now leave at 32 KiB.
- **Skipping heartbeats to every peer** let an idle cell be handed to a dead successor, which the R1 test
  caught. The chosen follower now gets every heartbeat.
- **Scale 0.04 collapsed** in a 30 s warm-up at step 1, and was not tried again. A comparison of fat and thin
  LTO at 0.02 gave nothing: neither run finished, on a host with long vCPU waits.
- **The generator still costs 85 µs a request**, down from 102, with one poll per millisecond and huge pages.

## Second round: sharing syncs and frames

Sends now wait for one commit ([send-intents.md](send-intents.md)), which freed about 20 ms of the latency
target. Old and new builds alternated on a fresh 32-core virtual machine. The settings changed between the
three pairs, so **each cell is one run**, of 15 s at scale 0.015.

| Poll, commit interval; ms | Cores: 8b800fd, f0de80d | Syncs/s | Worker waits/s | Local send p99, ms |
|---|---|---|---|---|
| 3, 8 | 11.2, 11.3 | 12,700, 11,800 | 68,800, 62,800 | 40, 40 |
| 4, 14 | 10.0, 9.9 | 10,600, 9,800 | 57,900, 53,100 | 47, 47 |
| 6, 18 | 10.0, 9.1 | 9,400, 8,700 | 45,700, 41,900 | 59, 58 |

f0de80d has four changes. Their counters separate them, but their joint CPU gain is within the noise.

| Change | Own effect |
|---|---|
| A holder's round joins the sync of the entries that it follows | 7% fewer syncs. I expected 50%, but most rounds are on light owners, where the two seldom coincide. |
| Outbox replies wait for the next frame to their satellite | Bulk frames from 12,000 to 6,900 a second |
| Reno instead of the kernel's default BBR | Not resolved; `bbr_main` had 0.01 cores |
| No timer for the poll after a pause | None: `timerfd_settime` stayed at 0.04 cores. Reverted in f370ea6. |

At 6 ms the in-plane write pause exceeds its 10 ms. I chose 4 and 12 ms, and then compared the poll interval
alone, on whole scenarios at f720b1c, one run each:

| Scenario | Cores at 4 ms, 3 ms | Local send p99 | Handoff penalty | Result |
|---|---|---|---|---|
| `handoff_sweep` | 10.1, 10.2 | 40.8, 38.4 | 11.9, 10.1 | One send of 419 ms failed the run at 4 ms; the slowest at 3 ms took 103. |
| `far_fanout` | 13.4, 12.4 | 47.4, 40.4 | 5.7, 5.2 | Both passed. The host was six times as busy at 4 ms. |
| `deep_history` | 8.4, 8.5 | 54.6, 51.3 | 3.2, 2.8 | Both passed. |

So 4 ms saved at most 2% there, and the default is 3 ms again. That change is no fix for the 419 ms, which came with 35
refusals during a successor's fault and is not diagnosed.

### Where the time goes

From a 6 s profile of the middle run, in cores, for 36,900 operations a second:

| Worker, user space | Log thread | `writev` | Waits and scheduling | `recvfrom` | Archive and admin | Generators |
|--:|--:|--:|--:|--:|--:|--:|
| 4.95 | 1.55 | 1.36 | 1.12 | 0.28 | 0.30 | 2.70 |

No module had more than 0.4 cores, and no function more than 0.3. Each operation caused 0.95 replicated
commands, 1.2 frames between satellites, 1.4 waits and 0.27 syncs, although four in five are reads. Adding
my estimates of the unit costs at scale 0.1 gave 32 cores for the satellites alone, so that scale needs
every item halved, not one bottleneck removed.

### Rotating the groups that catch up

A busy holder sent its standby a batch after every 96 entries, which were in about 90 groups: one message and
one acknowledgement for nearly every entry. Groups now take turns, once in 600 ms. It was measured only together
with the longer intervals and a settlement every 2 s instead of 0.5 s, in one pair of 24 s runs at scale 0.028:

| Build | Cores | Syncs/s | Local send p99 | Feed p99 | vCPU wait |
|---|--:|--:|--:|--:|--:|
| 36f7a2a | 17.4 | 14,400 | 64 ms | 30 ms | 55 s |
| With dd50b1a | 14.3 | 12,100 | 49 ms | 15 ms | 7 s |

The host was busier during the first run, so 18% overstates the gain. `stale_owner.toml`, with four workers a
satellite at scale 0.01, used 19.8 cores on both builds.

### What failed

- **Fat LTO with one code generation unit, and huge pages for the code** (2 MiB segment alignment and
  `MADV_COLLAPSE`). I expected 10-20%, since a satellite wakes with an empty TLB. At scale 0.03 the pairs were
  17.0 against 15.9 cores, and 15.7 against 16.2; in each, the run with the busier host lost. The build took
  209 s instead of 68. Both were dropped. I confirmed the huge mapping only with a C program.
- **`thp:always`** on top of [huge-pages.md](huge-pages.md), in the second of those pairs, changed nothing.
- **Short warm-ups are a test of their own.** To save time I started 84,000-90,000 sessions in 16 s, 37 times
  their steady rate. Five of six such runs broke a promise. The one whose violations I printed had 872 writes
  answered after 2 s, and nothing else. Both runs at 0.055 collapsed for good, with 120,000 forwarded calls and
  7,600 connections a second. That led to the resend budget in [overload-control.md](overload-control.md).
- **Seven builders on one machine again made local timing useless**, even on reserved cores: 0.1.0 collapsed
  there at scale 0.005 on 12 cores.
- **I chose 3 ms before timing `peak.toml`.** There, 4 ms does save CPU: 7.9 against 8.5 cores at scale 0.01, and 11.3
  against 11.7 at 0.02, for 2-3 ms at the local send p99 (one 20 s run each). Tail latency comes first, so 3 ms stays.
