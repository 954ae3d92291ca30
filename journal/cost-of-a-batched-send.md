# What doubled a batched send, and how much of it is back

## Problem

A batched send of `zimra-bench compare` took 16-20 us in 0.4.0 and 41 in 0.6.0, on different machines. The targets are Valkey's rate in batches, 1.5 times its rate without,
and 4,400 operations per core-second in Fleet. **All three are missed.** A batched send now takes 12-23% less, and Fleet serves 5% more.

## Cause

On one quiet 32-core EPYC machine, 0.4.0 (7d4a5bd7) took 26, 19 and 32 us, and 90b39f36 took 39, 42 and 39. So the regression is about 1.5 times, and 0.4.0 itself varies widely.
The last run of each was profiled. Both builds had frame pointers and 16 code generation units.

| Threads, us a send | 0.4.0 | 90b39f36 |
|---|--:|--:|
| Workers and links | 23.6 | 21.7 |
| Terminals | 3.0 | 1.9 |
| The log | 2.2 | 2.6 |
| The archive's jobs; its flushes and compactions | 1.5; 1.6 | 2.3; 3.2 |
| Compactions of the standby copy | 0 | 6.5 |

The largest step is [standby copies](standby-copies.md), from 05ce652b on. A copy is a fourth replica in all but name: it applies every command, and it decoded and encoded
the whole cell for each half checkpoint of entries. **No bisection was run.** The profiled run of 0.4.0 was its slowest, so this table cannot show what the workers have gained since.

## Changes

Six clusters ran **at the same time** on three server cores each, four times, with `--duration 20 --batch 16`. They share caches and a disk, so each is slower than alone.
One build with 16 code generation units had a temporary switch for each of the three larger changes.

| Change | us a send | Gain by the means | Cost |
|---|---|--:|---|
| 90b39f36 | 53.5, 53.2, 49.4, 49.1 | | |
| The small changes below | 48.6, 48.0, 48.9, 45.7 | 7% | |
| Those, and a standby's entries may reach three checkpoints for 30 s after a compaction | 44.6, 44.9, 44.1, 43.7 | 7% more | Such a copy takes up to four times its checkpoint instead of 1.5, and a recovery applies more entries. |
| Those, and the archive compacts at 16 flushed tables while all are younger than 20 s | 43.2, 45.8, 43.7, 43.1 | 8% more | A read of such a store visits up to 16 small tables, as on a light satellite. That was not timed. |
| Those, and an oversized tail is swept in rotation, instead of from its first stream for each batch | 49.4, 48.1, 44.5, 44.6 | 2% more, **within the noise** | A map of positions |
| All | 41.5, 40.8, 40.3, 40.2 | 21% | |

Those three changes help only a cell or an archive store that takes megabytes within seconds. The small changes were measured only together:

- [The code is in huge pages](code-in-huge-pages.md#a-kernel-that-collapses-no-file) on this machine too.
- `wal.synced` is a mapped file. Its write after each sync had 0.7% of Fleet's profile.
- The standby prefetches for its commands, and copies no chunk or batch a second time. Replicas prefetch the commands' own bytes.
- Checkpoint chunks and log batches are allocated at their size, and a short value is hashed without an allocation.
- A satellite that is not busy no longer gathers the allocator's statistics. That thread had 0.6% of Fleet's profile.

## Results

These are three alternating runs of `cargo build --release`, of 90b39f36 and of that commit with these changes alone. Fleet is the command of docs/performance.md with `--duration 20`.

| | Before | After | Target |
|---|---|---|--:|
| Send, us | 51.5, 52.6, 52.2 | 46.5, 45.1, 46.3 | |
| Valkey in the same runs | 57.7, 58.5, 56.1 | 62.4, 58.3, 65.9 | |
| Zimra over Valkey, by Zimra's median and that of Valkey's six runs | 1.12 | **1.26** | 1.5 |
| Batched send, us | 44.2, 40.7, 38.8 | 32.9, 35.9, 39.3 | |
| Valkey in the same runs | 19.8, 23.6, 22.9 | 24.5, 22.9, 26.5 | |
| Zimra over Valkey | 0.57 | **0.65** | 1 |
| Batched send over 20 s, one run | 40.5 | 31.1 | |
| Fleet, operations per core-second | 2,752, 2,667, 2,789 | **3,000, 2,888, 2,897** | 4,400 |
| Its local send p99 during handoffs, ms | 67, 105, 58 | 56, 73, 54 | |
| Steal, cores | 0.13, 4.1, 0.04 | 0.03, 0.04, 0.09 | |

A measurement of 3 s holds one compaction of the standby or none, which probably explains its spread. Loads that guided no change ran for 15 s, six clusters at a time:

| Batched send, us | Before | After |
|---|---|---|
| Between 64 cells | 70.2, 79.7, 75.1 | 62.7, 69.0, 64.9 |
| 1,000 conversations | 32.7, 34.9, 33.4 | 26.7, 31.1, 29.4 |
| 500,000 conversations | 48.3, 53.6, 48.8 | 36.7, 51.2, 47.3 |

`zimra-bench routes --small-only --samples 5` passed on both builds. I compared only its first four routes, and none was slower through HTTP by more than 1 ms.

## What failed, or was not built

| Design | Result |
|---|---|
| A memtable of up to 8 MiB while it fills fast | Built: commit d339024d. The archive's maintenance fell from 8.1% to 4.1% of the profile, all of it in compactions. But only a write starts a flush, so a burst stayed in memory, and the store's tests waited for their tables in vain. Waiting for more tables saves the same compactions. |
| The holder sends its own checkpoints, and the standby applies nothing | Not built. It would remove the standby's remaining cost, but moves work to the busiest worker, and a copy takes no entries while it installs one. |
| The reserve of huge pages in separate pieces | Not built. That thread has 4.4% of `busiest_satellite`, and I suspected that it mapped the same memory repeatedly. From the code, it maps only what the heap has consumed or a purge has returned. |
| Entries that share their frame's memory | Not built. It saves an estimated 1%, and one lagging group would keep whole frames. |

## What stands in the way

| Target | Obstacle |
|---|---|
| Valkey's batched rate, about 23 us | Of 31 us, applying commands on three replicas with its prefetching takes 9.5, the archive's threads 3.3 and the requests 4. The [floor](roofline.md#floors) is 8. `memmove` has 12%, in about thirteen copies of an entry between the holder's proposal and a follower's disk, of which no caller has over 1.1%. |
| Fleet | In a profile before the small changes, the workers' system calls had 20% and the log's thread 14%, and no function of Zimra over 1%. Fewer events cost latency, as [before](third-cost-round.md#what-stands-in-the-way). On ext4 without a journal, each sync also writes the inode for its new modification time, which is 2%. |
| A send p99 of 45 ms around a handoff | Not attempted here. |
