# The first changes for cost, measured together

## Problem

The targets are twice the operations per core-second of 0.5.0, 9 KB of memory an account, and a tenth of the peak on one machine.
Each change has its own entry. This one records what whole builds did on a quiet 32-core AMD EPYC machine.

**Every figure is one run, and the rows are from four machines of that kind,** so differences of under 10% show nothing. *Fleet* is the command in
[Past runs](past-runs.md#cost-of-generators-and-memory-by-part). All runs kept P1-P5 unless the table says otherwise.

## Results

| Fleet | Operations per core-second | Context switches an operation | Handoff send p99, ms | Memory: all; allocator; cell state, GB |
|---|--:|--:|--:|---|
| 0c4d2b8 | 2,880 | | 78 | 28.4 |
| 8a03b23 | 2,651 | 3.05 | 77 | 25.9; 10.0; 8.0 |
| 964eba2 | 2,845 | 3.06 | 76 | 25.4; 9.6; 8.0 |
| f5d4488 | 2,771 | 3.56 | 65 | 24.1; 10.2; 7.1 |

| Scenario | Build | Result |
|---|---|---|
| `gateway_tenth` at scale 0.05, two runs | 0c4d2b8 | Overloaded on 23 cores and 54 GB: 405 and 747 violations, and a send p99 of 9 s. The second run had 2.9 cores of steal. |
| `busiest_satellite`, 40 s | 0c4d2b8 | 8,909 operations per core-second, 17,000 errors, a handoff send p99 of 704 ms |
| The same, with a warm-up of 70 s | 8a03b23 | 7,143, no error after the warm-up, 323 ms. With 8 workers: 6,389 and 452 ms. |
| `hot_cell` | 0c4d2b8 | A send p99 of 355 ms at 3 times its peak; 114,600 operations a second at 5 times |
| | f5d4488 | 623 ms; 102,500 |
| `peak`, 40 s, with `owner_resolution = 3` | f5d4488 | Passed on 15.1 cores: 52 ms for sends around handoffs, and 1,435 bytes an account in a handoff |
| `rich_peak`, the same | f5d4488 | 15.8 cores, 54 ms and 1,450 bytes. Its feed load p99 of 25.6 ms missed the limit of 25. |

With the default `owner_resolution`, one run each on a fifth machine, without steal:

| `request_interval_ms` | Scenario | Operations per core-second | Handoff send p99; feed load p99, ms | Context switches; syncs an operation | Memory, GB |
|--:|---|--:|---|---|--:|
| 7, the default | `peak`, 40 s | 1,598 | 59.3; **25.3** | 6.64; 0.55 | 17.8 |
| 0 | | 1,578 | 62.6; 23.9 | 6.69; 0.56 | 17.6 |
| 7 | Fleet | 2,726 | 63.1; **31.8** | 3.41; 0.32 | 23.1 |
| 0 | | 2,587 | 64.6; **34.3** | 3.47; 0.32 | 23.0 |

Fleet had 0.23 syncs an operation at 964eba2. The shorter delay before a send's second commit is the probable cause of the rise.

## Conclusions

- **No change has lowered a fleet's CPU time.** At 0c4d2b8 the kernel had 6.8 of 17 cores, the C library and the allocator 2.2, and no module of Zimra more than 0.9.
  A quarter fewer calls, and fewer proposals, left the context switches as they were. [The roofline](roofline.md#a-whole-fleet) has the remaining options.
- **The allocator still holds about 10 GB** beyond what is allocated, although a cluster of 32 satellites improved from 27.7 to 16.4 KB an account. The cause is not known.
- **The hot cell and the busiest satellite may have become slower.** Neither pair of runs shared a machine, and neither was repeated.
