# Roofline of the five main operations

What each operation must cost on this hardware, beside what it does cost. The counts come from
reading the code and the floors from arithmetic on the unit costs, so both are estimates. Measured
totals are in docs/performance.md.

## Unit costs

A KVM guest with 32 AMD EPYC vCPUs at a nominal 2.6 GHz. It exposes no performance counters, so
cycles are times multiplied by 2.6 GHz, and profiles use `perf` with the CPU clock.

| Unit | Time | Cycles | Measured |
|---|--:|--:|---|
| Loopback request with a 4 KB reply, unbatched; batched by 16 | 10; 1.3 us | 26,000; 3,400 | before the project, nearly idle machine |
| Timer wake-up | 45 us | 117,000 | the same |
| `fdatasync`, overwritten; appended | 55; 150 us | 143,000; 390,000 | the same |
| AES-128-GCM, 4 KB | 0.8 us | 2,100 | the same |
| The same request with TLS, unbatched; batched by 16 | 14; 2.6 us | 36,000; 6,800 | `compare --system bare-socket`, load 10-40 |
| Random load in 128 MiB, dependent on the previous one | 380 ns | 990 | one run, load about 100 |
| The same, independent of the previous one | 22 ns | 57 | the same |
| The two above with huge pages | 203; 15 ns | | the same |
| First touch of 4 KiB; the same within a huge page | 2.8; 12.8 us | | the same |

A dependent miss costs 17 independent ones, and two of them cost as much as encrypting a page. That
ratio decided most of [send-path.md](send-path.md) and [feed-path.md](feed-path.md).

## Work for one operation

`B` is the number of requests in one read of a connection. `R` is the number of commands in one
commit round of a worker. A round has 2 syncs, about 16 system calls and about 7 wake-ups on the
holder and the acknowledging follower, log threads included. The third voter is fed with heartbeats.

| | System calls | Wake-ups | Syncs | Bytes | Cold cache lines |
|---|---|---|---|---|--:|
| Refresh, nothing new | 2/B | one a turn | 0 | 65 in, 30 out | 8 |
| Full page | 2/B | one a turn | 0 | 48 in, 4,200 out, copied 3 times in user space | 120 |
| Send of 150 B, one cell | 2/B + 16/R | 7/R | 2/R | 230 in, 230 out, 2 x 200 on links, 3 x 200 logged, 3 x 210 archived | 3 x 25 |
| Send, two cells | 2/B + 32/R | 14/R | 4/R | the above, and a 40 B command on three more replicas | 3 x 35 |
| Post to 75 followers in 25 cells | a send's; notices share rounds | | | a send's, 25 x 15 of notices, 210 for each satellite | 3 x (25 x 16 + 75 x 3) |
| Handoff of N accounts | a few for each 64 KiB | the same | 2, and one a chunk | at least 610 N, read, sent and logged once | 75 N (follower index) |

## Floors

| | Sum, us | Floor | Cycles |
|---|---|--:|--:|
| Refresh, B = 1 | socket 10, lines 0.2, token hash and cursors 0.2 | 10 us | 27,000 |
| Full page, B = 1 | TLS socket 14, lines 2.6, selection 0.5 | 17 us | 44,000 |
| Full page, B = 16 | 2.6 + 2.6 + 0.5 | 5.7 us | 15,000 |
| Send, B = 16, R = 500 | socket 1, round 1, lines 1.7, new memory 0.5, copies and TLS 1, code 3 | 8 us | 21,000 |
| Send, B = 1, R = 200 | the same with socket 10 and round 2.5 | 19 us | 49,000 |
| Send, B = 1, R = 1 | the same with a round of 500 | 520 us | 1,350,000 |
| Post, batched | send 8, lines 41 | 50 us | 130,000 |
| Handoff, for each account | lines 1.7, copies and TLS 0.6, new memory 1 | 3.3 us | 8,600 |

Three conclusions:

1. A lightly loaded satellite is bound by events, not by code: a lone send costs 60 batched ones.
   Only sharing rounds helps there.
2. A saturated satellite is bound by memory. Batched pages are within about 1.5 times their floor,
   and batched sends within about 3 times.
3. Twice Valkey's rate for batched inline pages would be about 4.5 us a page, below the floor of a
   design that stores each post once. Passing it needs contiguous pages, that is, a copy for each
   reader.

## A whole fleet

At scale 0.02, 166 owners serve 49,000 operations a second on 17 cores: 345 us each, of which worker threads use 193 in user space and 88 in the kernel, and log threads 43.
A small cluster with the same load for each owner (32 satellites, four workers, no link-time optimization, a busy machine) divides that by cause:

| Cause | Events an operation | Share of the CPU time |
|---|--:|--:|
| Frames between satellites: TLS, system calls, bundles | 1.7 control, 0.35 others | 24% |
| Syncs, with the log thread's wake-up | 0.39, with 4.6 context switches each | 14% |
| Waits and the fixed work of a turn | 1.1 | 10% |
| The engine: decoding, validating, appending, confirming | 0.93 proposals on three replicas | 13% |
| Applying commands | the same | 6% |
| Requests, the outbox and terminals' sockets | | the rest |

Simultaneous clusters with other settings show what fewer events can give. Each is one run, and the latencies are inflated by the machine's load.

| Setting | CPU time, us | Context switches; syncs; control frames | Feed load p50, ms |
|---|--:|---|--:|
| Polls every 3 ms, rounds every 12 (0c4d2b8) | 709 | 3.7; 0.40; 1.83 | 24 |
| One worker | 656 | 3.7; 0.40; 1.76 | 25 |
| Polls every 7 ms | 584 | 2.8; 0.35; 1.49 | 32 |
| Polls every 10 ms, rounds every 30 | 495 | 2.1; 0.25; 1.26 | 39 |

So the cost is about 30% fixed and 70% proportional to context switches, and settings that miss every latency target save only 30%.
A feed load's 25 ms leave a wait of about 8 ms, so an owner with steady traffic needs 125 exchanges with its follower a second, whatever its load.
One wake-up for each exchange on 220 satellites and today's 10,000 syncs are 1.5 context switches an operation, against 3. By that fit the floor is 225 us.
**Twice the rate of 0.5.0, which is 172 us, needs half of the fixed part as well.** At scale 0.05 an overloaded fleet used 190 us.

| Design | Result |
|---|---|
| The 2,750 hot functions linked next to each other; the code in huge pages (20 MB seen mapped); both | 416, 405 and 391 us against 408, in one simultaneous run. Not kept. |
| The heap in huge pages from the start | 506 against 559 us, in one run. Not kept, because of an idle satellite's memory. |
| Each satellite locks its polls to its predecessor's, and wakes once in 8 ms | Not built; an estimated 15-20%. A late wake-up anywhere in the chain costs a whole period, which the feed load's p99 has no room for. A grid on the wall clock would need offsets under 1 ms, not 50. |
| One log for the cells of a zone | Not built. Groups already share frames and syncs, so it could save only part of the engine's 13%, and it changes the stored format. |
| The follower's confirmation waits for its acknowledgement, and shares its frame | Not built; an estimated 5%, for a sync's time in every read. |
| The worker syncs by itself | Not built; an estimated 7%. A stalled disk would stop reads and heartbeats. |
