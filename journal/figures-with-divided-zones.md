# Hot satellites with divided zones and short turns

Each scenario ran three times at full length, in turn, at 02c7ba3f, on an otherwise idle virtual machine with 32 EPYC cores. No earlier version ran beside them.
The machine's host was busy during the first round. Latencies are in ms, and counters are totals of the measurement.

```sh
target/release/zimra-bench run scenarios/NAME.toml --set empty_cluster_s=0
```

## `busiest_satellite`

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Exit code; outcome | **3; promise_broken** (figures void) | 4; criterion_failed | 4; criterion_failed |
| Violations | **560 UnansweredWrite** | 0 | 0 |
| Errors: warm-up | 2,663,521 | 77,650 | 63,182 |
| Errors: measured | 183,742 | 133,890 | 123,619 |
| Of these: overloaded; unavailable | 183,433; 309 | 133,881; 9 | 123,604; 15 |
| Local send p50; p99; handoff p99 | 63; 2,429; 1,338 | 56.9; 1,380; 746 | 52; 1,811; 788 |
| Feed load p99 | 1,010 | 1,052 | 1,039 |
| Commit p99; worst satellite | 106; 115 | 57.3; 65.5 | 53.2; 61.4 |
| Operations per core-second | 8,076 | 7,975 | 8,437 |
| Steal | 1.39 | 0.020 | 0.010 |
| Cores: satellites; busiest; generators | 13.9; 6.39; 4.65 | 14.2; 6.44; 4.55 | 13.4; 6.2; 4.22 |
| Generator lag p99 | 8.27 | 2.78 | 2.52 |
| Context switches; syncs an operation | 0.779; 0.034 | 0.842; 0.037 | 0.847; 0.037 |
| Handoffs; elections | 3,256; 0 | 3,342; 0 | 3,251; 0 |
| Resent calls; failed notices; remote polls; impairments | 463; 0; 81,627; 0 | 95; 0; 91,727; 0 | 4; 0; 82,220; 0 |
| p99: in-plane pause; delivery; feed lag | 37.8; 2,357; 5,170 | 15.6; 1,412; 2,118 | 15.9; 1,732; 2,118 |
| p99: far send over round trip; first load; history page | 2,451; 846; 681 | 1,348; 868; 615 | 1,826; 785; 525 |
| Failed criteria | 12 | 12 | 12 |
| Wall time, s | 426 | 336 | 317 |

## `hot_zone`

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Exit code; outcome; violations | 0; passed; 0 | 0; passed; 0 | 0; passed; 0 |
| Errors: warm-up; measured | 0; 0 | 0; 0 | 0; 0 |
| All errors: overloaded; unavailable; outcome_unknown | 1,364,053; 0; 0 | 1,095,621; 855; 0 | 1,185,717; 0; 9 |
| Local send p50; p99; handoff p99 | 33.3; 59.4; 97.4 | 32.3; 57.1; 68 | 34.8; 72.6; 68.8 |
| Feed load p99 | 32.9 | 31.5 | 31.9 |
| Commit p99; worst satellite | 49.2; 57.3 | 49.2; 65.5 | 49.2; 61.4 |
| Operations per core-second | 18,506 | 20,340 | 19,858 |
| Steal | 0.281 | 0.004 | 0.006 |
| Cores: satellites; busiest; generators | 6.19; 5.11; 1.63 | 5.76; 4.99; 1.46 | 5.86; 4.98; 1.45 |
| Generator lag p99 | 8.61 | 8.04 | 8.03 |
| Context switches; syncs an operation | 0.321; 0.0125 | 0.357; 0.0133 | 0.356; 0.0132 |
| Handoffs; elections | 74; 0 | 74; 0 | 74; 0 |
| Resent calls; failed notices; remote polls; impairments | 131; 0; 122,555; 0 | 144; 0; 120,159; 0 | 83; 0; 126,248; 0 |

| Phase (offered a second): goodput; errors a second; local send p99; feed load p99 | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 1x (45,721) | 45,721; 0; 59.4; 32.9 | 45,721; 0; 57.1; 31.5 | 45,721; 0; 72.6; 31.9 |
| 2x (91,457) | 91,457; 0; 65.8; 35.2 | 91,457; 0; 61.8; 34.2 | 91,457; 0; 68.2; 36.1 |
| 3x (137,367) | 137,367; 0; 151; 64.4 | 137,367; 0; 82.9; 42.1 | 137,367; 0; 105; 51 |
| 4.5x (206,094) | 198,881; 5,674; 5,579; 467 | 206,089; 2.33; 315; 240 | 203,167; 2,926; 750; 662 |
| 7x (320,153) | 224,200; 84,133; 7,242; 1,091 | 237,043; 72,302; 7,250; 1,101 | 237,043; 75,264; 7,770; 1,035 |

Runs 2 and 3 both printed a goodput of 237,043 at 7x, which is unexplained.

## `hot_cell`

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Exit code; failed criteria; violations | 4; 3; 0 | 4; 2; 0 | 4; 2; 0 |
| Errors: warm-up; measured | 0; 69,678 | 0; 0 | 0; 0 |
| All errors: overloaded; unavailable | 1,434,007; 4,887 | 853,735; 0 | 816,673; 46 |
| Local send p50; p99; handoff p99 | 62.2; 978; 44.7 | 44.3; 143; 51.3 | 40.5; 93.3; 46.8 |
| Feed load p99 | 1,078 | 114 | 72.8 |
| Commit p99; worst satellite | 45.1; 45.1 | 41; 45.1 | 41; 49.2 |
| Operations per core-second | 10,961 | 13,529 | 13,760 |
| Steal | 1.26 | 0.013 | 0.018 |
| Cores: satellites; busiest; generators | 5.53; 1.55; 1.67 | 4.91; 1.57; 1.41 | 4.85; 1.53; 1.38 |
| Generator lag p99 | 3.32 | 2.5 | 2.43 |
| Context switches; syncs an operation | 0.856; 0.0365 | 0.799; 0.034 | 0.792; 0.0339 |
| Handoffs; elections | 2,894; 0 | 2,893; 0 | 2,895; 0 |
| Resent calls; failed notices; remote polls; impairments | 0; 0; 29,931; 0 | 0; 0; 40,998; 0 | 0; 0; 40,205; 0 |

| Phase (offered a second): goodput; errors a second; local send p99; feed load p99 | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 1x (31,078) | 31,078; 0; 43.9; 37 | 31,078; 0; 40.6; 34.3 | 31,078; 0; 39.5; 33.7 |
| 2x (62,188) | 62,188; 0; 116; 85.1 | 62,188; 0; 76.9; 61.1 | 62,188; 0; 73.9; 57.1 |
| 3x (93,344); local send limit 100 | 89,761; 3,481; 1,411; 959 | 93,344; 0; 156; 125 | 93,344; 0; 105; 80.6 |
| 5x (155,505) | 85,453; 67,938; 5,456; 1,281 | 108,369; 42,566; 7,148; 1,244 | 110,070; 40,662; 7,037; 1,162 |

The commit p99 of `hot_zone` and `hot_cell` includes their overload phases.

## Did short turns cause the errors of `busiest_satellite`?

0.6.0 had 6,000 to 127,000 errors there, so these runs are no better, and may be worse. To test the newest changes, f3e6d869 and 02c7ba3f ran alternately on a noisy machine with older processors,
with 700,000 accounts, 120,000 sessions, a warm-up of 90 s and a measurement of 45 s. The later build adds short turns, the rules for repeats and the forecast of threads. It also has LTO, which the earlier lacks.

| | f3e6d869 | 02c7ba3f |
|---|--:|--:|
| Errors, with the warm-up | 834,427; 713,137; 20,286 | 70,658; 687,629; 2,680 |
| Commit p99, ms | 1,180; 197; 131 | 90; 786; 74 |
| Late writes | 3,904; 2; 0 | 0; 74; 0 |
| Steal, cores | 2.6; 1.2; 1.1 | 2.2; 4.8; 2.5 |

The ranges overlap, so neither a loss nor a gain is shown. The changes between 0.6.0 and f3e6d869 were not compared.

## Light fleets

These runs alternated on another idle machine, and none had an error or a violation. The earlier commit counts hedges as resent calls, so that row shows no gain.

### Fleet at 2% through gateways

    target/release/zimra-bench run scenarios/peak.toml --scale 0.02 --duration 30 --set warmup_s=50 --set cluster.zone_resolution=3 \
        --set load.sessions_per_terminal=4096 --set load.batch_interval_ms=6

| Runs 1, 2, 3 | 90b39f36 | ded5b72a | Target |
|---|--:|--:|--:|
| Operations per core-second | 2,661, 2,842, 2,891 | **2,870, 3,069, 3,000** | 4,400 |
| Local send p50 | 29.1, 27, 39.5 | 27.9, 26, 77.1 | |
| Local send p99 | 59.5, 51.6, **245** | 53, 49.3, **420** | 60 |
| The same around handoffs | 62.9, 54.1, 276 | 55.6, 52.5, 430 | |
| Feed load p99 | **35.7, 30.3, 159** | **32.4, 28.8, 270** | 25 |
| Commit p99 | 20.5, 18.4, 98.3 | 18.4, 16.4, 164 | |
| The same, worst satellite | 30.7, 26.6, 164 | 24.6, 36.9, 328 | |
| Steal | 0.055, 0.019, **2.72** | 0.015, 0.004, **8.0** | |
| Satellites' cores | 18.4, 17.3, 17.0 | 17.1, 16.0, 16.3 | |
| Generators' cores | 1.78, 1.61, 1.67 | 1.75, 1.59, 1.62 | |
| Generator lag p99 | 5.32, 3.07, 12.7 | 5.71, 2.05, 23.3 | |
| Context switches an operation | 3.25, 3.37, 2.77 | 3.34, 3.38, 2.01 | |
| Syncs an operation | 0.293, 0.302, 0.260 | 0.301, 0.301, 0.198 | |
| Handoffs | 5,561, 5,843, 5,704 | 5,740, 5,638, 5,574 | |
| Resent calls | 16,044, 16,226, 15,862 | 0, 1, 160 | |
| Remote polls | 11,435, 13,131, 12,846 | 12,483, 12,398, 12,628 | |
| Failed criteria (all exit with 4) | 2, 1, 9 | 1, 1, 10 | 0 |

The median rises by 5.6%, from 2,842 to 3,000. ded5b72a leads in each pair, but the ranges overlap, and the gain (158) is smaller than 90b39f36's range (230): **no gain is established, and the target is missed.**
Round 3 had heavy and unequal steal, so its latencies compare nothing. In rounds 1 and 2 only the feed load p99 failed, and in 90b39f36's first run also `far_send.over_round_trip.p99_ms` (65.5).

### peak.toml

    target/release/zimra-bench run scenarios/peak.toml --duration 30 --set warmup_s=30

Only two pairs ran.

| Runs 1, 2 | 90b39f36 | ded5b72a | Target |
|---|--:|--:|--:|
| Operations per core-second | 1,784, 1,773 | 1,716, 1,837 | |
| Local send p50 | 22.4, 22.6 | 22.7, 22.2 | |
| Local send p99 | 50.2, 51 | 51, 49.5 | 60 |
| The same around handoffs | 57.4, 57.3 | **56.1, 52.5** | 45 |
| Feed load p99 | 23.5, 23.8 | 23.7, 23.2 | 25 |
| Commit p99 | 16.4, 16.4 | 16.4, 16.4 | |
| The same, worst satellite | 22.5, 22.5 | 22.5, 20.5 | |
| Steal | 0.017, 0.012 | 0.041, 0.017 | |
| Satellites' cores | 13.8, 13.9 | 14.3, 13.4 | |
| Generators' cores | 1.43, 1.56 | 1.70, 1.45 | |
| Generator lag p99 | 1.56, 1.50 | 1.56, 1.52 | |
| Context switches an operation | 6.22, 6.18 | 6.13, 6.20 | |
| Syncs an operation | 0.526, 0.524 | 0.525, 0.527 | |
| Handoffs | 5,460, 5,468 | 5,472, 5,463 | |
| Resent calls | 12,172, 12,187 | 1, 0 | |
| Remote polls | 5,818, 5,662 | 5,783, 5,839 | |
| Failed criteria (all exit with 0) | 0, 0 | 0, 0 | 0 |
