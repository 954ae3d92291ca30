# A simulator that can collapse

## Problem

At a quarter of its real load, version 0.3.0's busiest satellite could fail for a minute after a cold start or one
reset, on a machine with idle cores. Five feedback loops were suspected from reading. Real runs could not separate
them: each took minutes, and noisy machines changed the result. The simulator passed 100,000 seeds, because a turn
took no time, frames had no priority, and the real client was absent.

## Design

`zimra-sim --load` keeps the cores, the log and the history checker, and adds three things.

| Part | Choice | Rejected |
|---|---|---|
| Cost of a turn | A table of unit costs from the fleet's profile, times the counts at the core's boundary and the increase of nine counters. The outputs leave when the thread has run that long. | Measuring the real CPU time of a turn: a seed would not replay. Counting allocations: it would reward the wrong changes. |
| Hosts | Threads share cores in 3 ms slices, and packets leave one interface in order. | A delay added to each turn, as the `CpuShortage` fault has: it does not grow with the work, so nothing feeds back. |
| Clients | The real dispatcher, 32 sessions a terminal, open-loop. | The fault seeds' devices: two of the real loops are in the client. |

**Scale.** One simulated operation stands for 20, so a worker saturates at about 2,500 a second. Multiplying every
cost by 20 cannot work: commit rounds and heartbeats keep their real rates, and a round would take 10 of every 12 ms.
So turns, syncs and frames between neighbours cost what they really do, and only work that grows with the operations
is multiplied. Read budgets and the core's windows are divided by 20.

**Capacity** is the best goodput of a separate run whose load rises by a quarter every 2 s. The worker is already
about 90% busy at half of that, because requests then rarely share a read or a write. A percentage of capacity is therefore
not a percentage of CPU time.

## Version 0.3.0 in it

Seeds 0-7 of each scenario:

| Scenario | Failed seeds | Worst symptom |
|---|--:|---|
| `steady` | 0 | |
| `cold-start` | 3 | Sessions that start within 5-12 s still cause errors 10-16 s later. Starts of 20-30 s passed. |
| `pause` | 3 | At 38% of capacity, the median latency is 2 s, 5 s after the pause. |
| `satellite-overload` | 8 | Goodput is 76-82% of capacity. |
| `host-overload` | 7 | Short of CPU time: 81-83%. Short of packets: 22%, 28 elections and no recovery, but in a model [without TCP's window](admission.md#a-host-short-of-packets-the-model-was-wrong). |
| `owner-power-loss` | 7 | Goodput is 0 for 8 s or more. One run was still overloaded 11 s after its load had ended. |
| `successor-power-loss` | 0 | Not reproduced. In the real run the successor probably held part of the region already; here all cells move together. |

## Which loops are real

Each row removes one mechanism with a temporary patch, some of them unsafe. The figures are failed requests, and in
brackets writes without an answer for 2 s. The capacity is fixed, so all rows have the same load. Seeds differ by a factor of
up to two within a row, so only larger differences count.

| Removed | Power loss, 4 seeds | Pause, 3 seeds | Burst of sessions, 3 seeds |
|---|--:|--:|--:|
| Nothing | 12,017 (229) | 6,098 (17) | 8,912 |
| Suspect 1: a suspicion relaxes admission | 10,036 (186) | 4,731 (19) | 8,912 |
| Suspect 2: a refusal becomes an unknown outcome, and resends skip the backlog check | 13,408 (216) | 5,676 (7) | 8,620 |
| Suspect 3: calls outlive their request | 12,903 (199) | 4,052 (0) | 8,423 |
| Suspect 4: the queue delay is a minimum, and 0 without followers | 10,015 (209) | 3,574 (0) | 9,314 |
| Suspect 5: fetches time out | 11,909 (225) | 6,098 (17) | 17,545 |
| All five | 7,112 (146) | | |
| **A.** Event streams | 3,084 (1) | 2,618 (0) | 7,209 |
| **B.** A client leaves a slow satellite | 2,379 (0) | 2,182 (0) | 7,915 |
| **C.** Long turns: control frames first, and 1/64 of the peers' read budget | 6,513 (0) | 2,900 (0) | 5,830 |
| **D.** Cold caches: one cache for all satellites | 5,461 (80) | | 9,120 |
| The read lease's lapse | 17,556 (384) | | |
| 19/20 of the resend budget | 6,488 (2) | | |
| The client's retries of refusals | 11,988 (205) | | |
| A and D | 0 | | |
| B and D | 144 (0) | | |
| A and B | 1,122 (0) | | |

**None of the five suspects causes the collapse.** A histogram of the received calls showed what does:

1. After a failover every event stream is a long poll with its own resends. 1,000 streams made 2,000-5,000 calls a
   second, more than all requests, and admission exempted them (A).
2. Those calls arrived in the peers' read budget of 2 MiB, so turns took 170-360 ms (C). Two such turns lapse the read
   lease, which wakes every stream and holds every request until one further long turn.
3. A client takes 250 ms without a response for a stall, and moves to a neighbour, which forwards to the same holder (B).
   Forwarded requests are read first and are invisible to the backlog signal. So the direct ones were refused while the
   forwarded ones timed out.
4. Cache fills are plain work rather than a loop, but take the CPU time that would end the other three (D).

With a 2 s outage, the restarted owner also took its cells back 4-5 s after the election, cold, and moved every stream again.

At twice one satellite's capacity the cause was another: the client's retries of refusals. Goodput was 79% of capacity with
them and 99% without (2 seeds). Without the client's batching it was 68%.

## Wrong guesses

- I expected that fetches which never time out would end a cold start's collapse. They doubled its errors.
- I expected the lapsing read lease to be a cause. Ignoring the lapse made the failover worse.
- The first warm-up started 1,000 sessions in 2 s, for free. Once fills had a window, that was an overload without any
  CPU time, and its errors reached into the measurement.

## What it does not model

Terminal threads, workers that share a thread, handshakes between satellites, memory and disk bandwidth, phase offsets,
and sessions that end. The unit costs are estimates from one profile, so its capacities predict no real ones.
