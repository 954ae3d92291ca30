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
