# The link's first window makes writes late in a mass reconnect

[An earlier entry](sleeping-light-satellites.md) found more late writes in a reconnect after the [link scheduler](link-scheduler.md) was merged.
These runs compare 2bcfc04b, which has no scheduler, with later commits. All were release builds without LTO and with 16 codegen units.
They ran on three otherwise idle virtual machines with 32 EPYC cores, each table on one. Latencies are in ms, and steal is in cores.
Every run used `zimra-bench run` with `--set empty_cluster_s=0`.

## A small reconnect

396 satellites serve 0.25% of the peak, over ground links with 20 ms of delay, 20 ms of jitter and 1.5% of loss. After an outage of 4 s, 8,000 sessions reconnect within 10 s with 7 queued writes each,
and their owner loses power meanwhile. The warm-up takes 30 s and the measurement 45 s. Four runs shared the machine, on 8 cores each, with their data in memory.
A late write is a violation of P5 (`UnansweredWrite`). No run had another violation, an unstored write, or an error in the last phase.

The variants were temporary edits of ad8dced4: `is_enabled: false` in `TerminalScheduler::new`, or 64 KiB in place of `MIN_WINDOW_BYTES` at both ends of a direction.

| Late writes; errors; slowest queued write, s | Round 1 | Round 2 | Round 3 | Round 4 |
|---|--:|--:|--:|--:|
| 2bcfc04b | 106; 98; 11.1 | 295; 19; 11.3 | 272; 0; 11.3 | |
| ad8dced4 | **2,200**; 0; 11.9 | **1,419**; 0; 11.9 | **2,271**; 30; 12.1 | **451**; 0; 12.0 |
| Scheduler off | 149; 0; 11.0 | 0; 0; 11.2 | | 0; 0; 11.1 |
| 64 KiB in the uplink | 120; 0; 11.3 | | 63; 73; 12.7 | 26; 0; 11.4 |
| 64 KiB in both directions | | 0; 0; 11.2 | 11; 0; 11.1 | 0; 0; 11.1 |
| Steal | 0.017 | 0.023 | 0.007 | 0.008 |

All errors were `overloaded`. Six sampled late writes of ad8dced4 had waited 2.02 to 2.12 s.

**The cause is the least window of 3 KiB, mostly the uplink's.** Raising that alone removes over nine tenths of the late writes in each round.
64 KiB is a diagnosis and no fix: it takes 8 s at 64 kbit/s, and no slow link was run with it.

### With the wait counted in `elapsed_ms`

e9c6fce2 adds a write's wait for the window to its elapsed time, and 7ad37d37 includes it. These ran on the third machine, which had more steal, so compare only within a round.

| Late writes; errors; slowest queued write, s | Round 1 | Round 2 |
|---|--:|--:|
| 2bcfc04b | 188; 1,244; 13.2 | 968; 3,426; 14.6 |
| 7ad37d37, first run | **2,968; 6,478**; 16.1 | 790; 125; 12.2 |
| 7ad37d37, second run | **1,005; 5,334**; 16.7 | 403; 1; 12.5 |
| 7ad37d37 with 64 KiB in the uplink | 24; 23; 12.1 | 31; 7; 11.8 |
| Steal | 0.10-0.12 | 0.31-0.40 |

Most errors were `overloaded`. In round 1, 7ad37d37 also had 346 and 495 `unavailable`, and 7 and 27 `outcome_unknown`. 2bcfc04b had 83 and 653 `unavailable`.

**That change does not remove the late writes.** 7ad37d37 is worse than 2bcfc04b in one round and better in the other, and has at least 13 times the late writes of the larger window in both.
No build without the change ran beside it, so its own effect is unknown. Why the small window still makes writes late was not traced. The full `reconnect_in_a_busy_fleet` was not run.

## `peak.toml`

The commits alternated, with `--duration 30 --set warmup_s=30`. No run had a violation or an error, and all exited with 4. The machine's host was busy.

| Runs 1, 2, 3 | 2bcfc04b | 7f253c05 |
|---|--:|--:|
| Local send p99 around handoffs | 83.3, 85.6, 84.5 | **302**, 92.2, 83.1 |
| Local send p50 | 29.5, 27.3, 26.9 | 61.1, 28.0, 26.4 |
| Local send p99 | 74.7, 74.5, 83.5 | 252, 81.4, 72.2 |
| Feed load p99 | 31.6, 33.2, 29.4 | 95.5, 37.1, 32.4 |
| First load p99 | 349, 348, 351 | 440, 351, 348 |
| Operations per core-second | 1,442, 1,404, 1,391 | 1,338, 1,307, 1,393 |
| Steal | 2.76, 0.75, 0.83 | **5.96**, 0.44, 0.54 |
| Satellites' cores | 17.1, 17.5, 17.7 | 18.4, 18.8, 17.7 |
| Generators' cores | 1.98, 2.15, 1.97 | 2.32, 2.13, 2.12 |
| Context switches an operation | 5.42, 5.51, 5.76 | 4.33, 6.13, 6.12 |
| Failed criteria | 4, 4, 3 | 10, 4, 3 |

Round 1 had heavy and unequal steal, so it compares nothing. No gain is shown, and both commits miss the 45 ms around handoffs.
The median of operations per core-second falls by 4.7%, and the ranges barely overlap. With this steal and without LTO, the figures do not replace earlier ones.

## `hot_zone.toml`

The commits alternated on the third machine. The warm-up took 30 s, and the phases 10, 10 and 15 s at 1, 2 and 3 times the peak.
No run had an error or a violation, and all had a goodput of 45,769, 91,514 and 137,112 a second.

| Runs 1, 2, 3 | 2bcfc04b | 7ad37d37 |
|---|--:|--:|
| Local send p99 at 1x | 54.7, 57.4, 55.5 | 57.3, 56.4, 58.0 |
| At 2x | 79.5, 81.2, 79.0 | 81.6, 79.0, 86.1 |
| At 3x | 221, 215, 181 | **229, 230, 291** |
| Feed load p99 at 1x | 30.7, 31.0, 31.0 | 31.5, 31.3, 31.2 |
| At 2x | 39.8, 40.2, 40.0 | 41.0, 40.3, 42.6 |
| At 3x | 86.5, 87.7, 77.3 | **115, 112, 157** |
| Operations per core-second | 15,778, 15,972, 16,116 | 15,457, 15,442, 15,798 |
| Steal | 0.009, 0.007, 0.007 | 0.016, 0.010, 0.010 |

**The later commit is slower at 3x in every pair.** Its median of operations per core-second is 3.2% lower, and each pair is 2 to 3% lower. The cause was not isolated.
