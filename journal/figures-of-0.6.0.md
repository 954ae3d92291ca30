# The figures of 0.6.0

## Problem

Several scenarios and the comparison with Valkey had not run since 0.4.0, and `scripts/build-release` had never run. [docs/performance.md](../docs/performance.md) has the commands and the latest run of each scenario.
This entry has all runs on one machine of the last day. [The second round](second-cost-round.md) has those of the commits before bf3a1eb4.

A letter names a fresh virtual machine with 32 AMD EPYC cores. **Compare only rows of one machine.** Runs kept P1-P5 and had no error, unless a row says otherwise. Most omitted the empty cluster that follows the load.
Machine B's builds had 16 code generation units. Latencies are p99 in ms, and "sends" are local.

## `peak.toml`

Machine E ran these in this order, with a warm-up and a measurement of 30 s each. The baseline is 960413a6, which does not report steal; the machine's cores waited 4-10 s for its host in those runs.

| Commit | Steal | Operations per core-second | Sends: all; during handoffs | Feed loads | Context switches; syncs an operation | Failed criteria |
|---|--:|--:|--:|--:|--:|--:|
| 45cb8982 | 2.79 | 1,583 | 69; 76 | 28.7 | 5.50; 0.509 | 3 |
| 0.5.0 | 0.21 | 1,794 | 71; 75 | 24.9 | 5.31; 0.449 | 2 |
| Baseline | | 1,298 | 122; 130 | 105 | | 5 |
| 45cb8982 | 0.03 | 1,764 | 51; 56 | 24.0 | 6.12; 0.523 | 0 |
| 0.5.0 | 0.06 | 1,952 | 67; 73 | 24.0 | 5.32; 0.448 | 2 |
| Baseline | | 1,292 | 135; 136 | 119 | | 5 |
| 45cb8982 | 0.02 | 1,743 | 50; 58 | 23.4 | 6.22; 0.527 | 0 |
| 0.5.0 | 0.02 | 1,928 | 68; 73 | 24.4 | 5.36; 0.448 | 2 |
| Baseline | | 1,312 | 92; 100 | 71 | | 4 |
| 45cb8982, `rich_peak.toml` | 0.01 | 1,649 | 55; 63 | 24.3 | 6.79; 0.599 | 0 |

A handoff moved 1,389-1,397 bytes an account, against 1,388-1,390 in 0.5.0 and 863 in the baseline. No run isolates the CPU time that the new features add to `peak.toml`.

## Fleet

This is `peak.toml` at scale 0.02 through city gateways, in the order of the runs.

| Machine | Commit | Steal | Operations per core-second | Sends: all; during handoffs | Feed loads | Context switches; syncs; frames an operation |
|---|---|--:|--:|--:|--:|--:|
| B | 67d812ef | 0.03 | 2,760 | 59; 62 | 30.7 | 3.39; 0.328; 1.57 |
| C | 67d812ef | 1.78 | 2,726 | 103; 112 | 54.3 | 3.07; 0.314; 1.66 |
| C | 6995d118 | 0.12 | 2,936 | 53; 54 | 29.6 | 3.28; 0.299; 1.60 |
| C | 6995d118 with `displacements` | 0.20 | 2,702 | 58; 64 | 33.1 | 3.36; 0.323; 1.81 |
| D | 0.5.0 | 0.45 | 3,076 | 71; 72 | 33.9 | 2.75; 0.234; 1.66 |
| D | e4a714c6 | 0.11 | 2,923 | 53; 56 | 31.6 | 3.28; 0.300; 1.60 |
| D | 0.5.0 | 0.02 | 3,308 | 68; 71 | 31.4 | 2.80; 0.234; 1.65 |
| D | e4a714c6 | 0.05 | 2,825 | 53; 57 | 30.4 | 3.31; 0.300; 1.60 |
| D | 0.5.0 | 0.01 | 3,320 | 66; 68 | 29.8 | 2.81; 0.235; 1.66 |
| D | e4a714c6 | 0.01 | 2,980 | 50; 52 | 29.0 | 3.36; 0.302; 1.60 |

[The third changes for cost](third-cost-round.md) lie between 67d812ef and 6995d118. Their only pair on one machine has steal on one side, so it does not measure their gain.

The code is not in huge pages on these machines: `FilePmdMapped` was 0 in all ten runs. On machines D and E, with Linux 6.18 and ext4, `MADV_COLLAPSE` failed with `EINVAL`.
So these figures lack [that gain](code-in-huge-pages.md).

## `starved_machine`

Every run broke P5. The two whole runs read every acknowledged write back.

| Machine | Commit | Elections | Late writes; events; feed entries | Goodput in the shortage, of 49,000 | From 6 s after it: errors a second; sends |
|---|---|--:|--:|--:|--:|
| A | bf3a1eb4 | 11 | 33,344; 197; 271 | 11,386 | 151; 892 |
| B | 4c046491 with counters, 46 s | 112 | 24,761; 261; 444 | 11,780 | 808; 2,028 |
| B | The same with a draft of the changes that allow for queues | 744 | 39,596; 137; 120 | 6,933 | 396; 2,384 |
| D | e4a714c6 | 0 | 27,693; 125; 134 | 13,901 | 39; 337 |

Machine B's runs have a last phase of 10 s, not 20. Single runs differ so much that these do not show whether the changes help.

## Other scenarios

| Machine | Commit | Scenario | Steal | Operations per core-second | Sends; feed loads | Notes |
|---|---|---|--:|--:|--:|---|
| A | bf3a1eb4 | `busy_failover` | 0.02 | 4,460 | 302; 188 | A stall of 1,308 ms. The restarted owner gave up its leases for a "slow link". |
| A | bf3a1eb4 | `handoff_sweep` | 0.11 | 3,008 | 165; 34 | Sends took 266 during handoffs, and 154 outside them. |
| B | a6e59e15 | `peak` through gateways, 30 + 45 s | 0.01 | 1,969 | 48; 26 | |
| B | a6e59e15 | The same, with [two backups](online-backup.md) | 0.01 | 1,867 | 136; 42 | |
| C | 6995d118 | `hot_cell` | 0.03 | 13,067 | 270; 242 | Sends took 39, 59, 499 and 6,771 at 1, 2, 3 and 5 times the peak. Its satellite used only 1.5 cores. |
| C | 6995d118 | `far_fanout` | 0.01 | 1,157 | 56; 25 | |
| C | 6995d118 | `hot_post` | 6.55 | 494 | 160; 100 | Likes took 60. A quiet run of e9a4361e had 35, and 34 for the cell's sends. |
| D | e4a714c6 | `starved_owner` | 0.01 | 5,398 | 501; 324 | The longest send took 1,330 ms. |
| D | e4a714c6 | `busiest_satellite` | 0.06 | 7,714 | 1,949; 1,021 | 127,065 errors, and 1,294 in the warm-up; 32 GB of memory |

`busiest_satellite` had no error and a send p99 of 380 ms in a run of the second round, which lasted 70 + 40 s instead of 120 + 90. Whether the length, the machine or a change made the difference is not known.

## Peers

On machine A, a batched send of bf3a1eb4 took 41 us of CPU time. [Version 0.4.0](past-runs.md#peers-version-040) took 16-20 on other processors, where Valkey took 22, against 24 here.
**No comparison ran between the two, so the commits that cost this are not known.** [A profile](third-cost-round.md#where-the-time-goes) attributes 6 us to the standby copy.

| Median of three runs, per core-second | Send | Batched | Page | Batched |
|---|--:|--:|--:|--:|
| Ordinary build | 17,946 | 24,083 | 44,821 | 122,800 |
| Profile-guided, not alternating with it | 20,242 | 26,070 | 41,553 | 131,933 |

## The release build

`scripts/build-release` worked at bf3a1eb4 with `llvm-profdata` 22.1.2. It took 11 minutes beside three other builds, and its archive has 15 MB. The unpacked executable served the second row above.

## What failed

A release build takes five minutes on 32 cores, and five at once took eight. Each machine needed its own, so fewer scenarios ran than planned, and only `peak.toml` ran three times.
