# Preloading offline

## Problem

The benchmark imported its population through the running cluster. On 32 cores, `peak.toml` at scale 0.04 through gateways ended before
its warm-up in 6 of 6 runs, twice without a message, and one cell of 500,000 accounts took 146 s. An account cost 0.5 ms and
12-17 KB of writes ([run-overhead.md](run-overhead.md)): three replicas applied it, and logs and journals held further copies. The goals were
a million accounts in 20 s, and that cell in 30 s.

## Design

One process applies the same import batches to a `CellState`, seals and trims archive batches with the archiver's commands, passes
them through a real `Holder`, and writes a checkpoint for each scheduled voter. Each crate encodes its own part (`image.rs`, `loader.rs`), so
the benchmark knows no format. A test compares every cell's checkpoint and every archive entry with an online import's, times excepted.

| Choice | Reason |
|---|---|
| No whole `Service` behind an offline `Host` | It would need stubs for the directory and for timers, and would encode a large cell's archive on its one thread. Not built. |
| No hard links between an archive's three copies | They would save 3.5 GB for a million accounts, but share one page cache and one bit flip. |
| The archive gets the shape of a grown store | One compacted run would postpone the first flush and compaction beyond a short run. The last entries go to up to three level-0 tables and the journal. |
| Each host computes all follows | It needs no exchange between hosts. It keeps only its own authors' counts, and builds only the records of cells that it merely archives. |
| The attempt number hashes the population and the start time | Hosts with different arguments build different groups, not different replicas of one, and `--join` can name the mistake. |
| The build is a child process | Its memory is returned, and its death is reported. |
| The texts' digests are computed after the load | Only the checker needs them. |

Two things differ from the state after an online import. A log holds a checkpoint instead of the import's entries, so a cell's next local checkpoint
is due later, but as after any handoff. And the open connections are those of the recovery elections, not those of the import.

## Roofline

For a million accounts, on a virtual machine with 32 EPYC cores whose disk writes 1.3-1.7 GB/s:

| Resource | Need | Time |
|---|---|--:|
| Disk | 4.0 GB of checkpoints and 5.3 GB of archives, three copies each | 6-7 s |
| CPU, build | About 200 core-seconds in a flat profile: a third generation, a quarter kernel | 6 s, overlapping the disk |
| CPU, recovery | About 290 core-seconds at first: processes, replay, handshakes, and 48,000 candidates that each ask 28 witnesses | 9 s |

## Steps

Single runs. Those on a machine shared with builds give only CPU time.

| Change | Gain |
|---|---|
| First version, the large cell on one thread | 34 s of CPU time on that thread |
| Two state machines for a large cell, one with the feeds; plans resume at the last stream instead of scanning the partition again; checkpoints stream to the disk | 19 s and 15 s on two threads (together) |
| A partition is archived when it is complete, so its memory is reused | Not measured alone. Page faults had been 30% of the slower thread. |
| The holders of an archive shard in one pass | Every satellite had spent 55 ms on all 1,024 shards: 84 core-seconds. It left the profile. |
| With these, on the quiet machine | A million: 11.5 s to build and 23.7 s to the warm-up, or 16.0 s and 48.8 s as the machine's first run. The cell: 12.3 s and 22.5 s. Scale 0.04: 15.8 s and 41.6 s. |
| Processes start during the build, and wait for a lock; logs stay in the page cache; each archive is written when its cells are built; logs in 1 MiB batches; files are created first; 512 writers; a table finds an account's cell; no pause after a slow status poll | Measured only together, below |

I had expected the build to be the limit. The recovery was: the launcher competed with the satellites that it had started, so replays were
spread over 8-14 s, and early satellites repeated their elections. The build's disk was idle at first and its processors at the end, because a
satellite's archive waited for its last replica.

All runs after that, in seconds from the command's start to the end of the build, and to the line `warming up`. The load begins 1 s after that line.
The build had thin LTO and 16 code generation units. 0.5.0 was not run again beside it.

| Case | Build | Warm-up |
|---|---|---|
| `peak.toml` at scale 0.025, the machine's first run | 10.9 | 25.6 |
| The same, later runs | 7.8, 8.4, 8.6 | 18.0, 17.4, 18.1 |
| `hot_cell.toml` | 10.5, 10.8, 10.4 | 18.4, 19.1, 18.7 |
| `peak.toml` at scale 0.04 through gateways | 15.1, 15.8 | 27.9, 26.6 |

The build of a million now writes at the disk's rate for 6 of its 8 s. The recovery keeps all cores busy, so only cheaper elections and fewer
handshakes can shorten it. A start now logs about 1,300 warnings instead of 200; where I looked, they were slow turns. A machine's first run is slower, probably because its memory
is touched for the first time: its sample has more CPU time for the same work. The runs were ended at the warm-up.

One of 64 hosts at scale 1 built 4.6 million accounts' records and 0.5 GB of logs with 917 s of CPU time, and a peak of 7.4 GB
of memory on 32 threads. One copy of the whole population has about 120 GB (extrapolated). Most of that time should be the follows of all 40 million accounts; an exchange between
hosts would divide it by 64. No run on separate machines was made.

## Runs without a message

I did not reproduce the two silent runs. The kernel's killing of the importing process and a full disk under the log would both fit.
A watcher process now deletes the temporary directory of a run that ends abnormally, which also frees the disk, and then prints an error.
