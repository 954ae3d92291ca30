# One batching delay for each request

## Problem

`peak.toml` had a local send p99 of 74-83 ms around handoffs, against a target of 50. Half of all sends go to another cell. Such a send
waited for a confirmation of its lease, a round of commits in the conversation's cell, and another at home. Each round could add 16 ms,
and an eighth of the sends also crossed planes.

## Changes

| Change | Reason |
|---|---|
| A command of a request that has already waited starts a round 5 ms after the last, not 12-16 | The request has had its batching delay. It replaces the special case for sends between planes. |
| `owner_resolution = 3` in the `full` profile | A city's cells have one owner, and keep their four workers. |
| Terminals are read every 7 ms, and a control frame ends a pause | Four workers asked for confirmations at their own times, so a busy satellite sent a frame to each neighbour at every poll. A round trip of 6 ms took 9-10, because both ends polled. |
| Waiting reads are checked only after an event that can decide them | `has_quorum` alone took 0.13 of the fleet's 17 cores, and 0.22 of 23 at scale 0.05. |

`peak.toml --duration 60` on a quiet 32-core machine, **one run each**. The first two changes were measured only together.

| Build | Local send p50; steady p99; handoff p99, ms | Feed load p99, ms | Operations per core-second | Frames; syncs an operation |
|---|---|--:|--:|---|
| 8a03b23 | 26.5; 69; 73 | 25.7 | 1,591 | 2.82; 0.46 |
| The first two changes | 24.4; 49.6; 52.3 | 24.8 | 1,754 | 2.51; 0.45 |

**The gain of the request interval is not established.** Simultaneous small clusters on a machine with a load average near 80, where a round trip took over 20 ms:

| `request_interval_ms` | CPU time an operation, us | Context switches; control frames | Feed load p50, ms |
|--:|--:|---|--:|
| 0 | 636 | 3.97; 1.56 | 50 |
| 7 | 626 | 3.83; 1.52 | 53 |
| 14 | 606 | 3.82; 1.51 | 57 |

The run queues there already batched more than the interval does. I expected a third fewer control frames on a quiet machine. The check of waiting reads was not measured alone.

## Costs

- **The benchmark's cities are exactly the cells of resolution 3,** so none of its local conversations crosses a zone's border. Real
  neighbours on two sides of a border are split between planes as often as before, and get only the first change.
- A city's cells hand off at once, and a region's handoffs spread over 30% of a tenure instead of 80%. The busiest satellite has 139,456 sessions instead of 138,348.
- Rounds are more frequent on a busy satellite, so it syncs more often.
- A client that sends one request at a time over a link without delay gets an answer every 7-8 ms.
- The simulator does not model the request interval.

## What failed, and wrong guesses

- **`owner_resolution = 3` is not the default.** With it, one run of `handoff_sweep.toml` at f5d4488 kept P1-P5 without an error, but failed eight criteria:
  the handoff penalty in its region was 170 ms (limit 15), and the slowest send took 463 ms (limit 250). That run had no control. The setting also ends the
  documented spreading of a city's handoffs.
- **Ending pauses for control frames undid the batching of a saturated machine.** In a pair of simultaneous small clusters at a load average over 200, it raised
  context switches an operation from 2.3 to 3.2, and CPU time from 520 to 600 us. A thread whose interval is stretched now keeps its pauses.
- **Removing the pacer's burst** was meant to spare quiet satellites a wake-up when an emulated frame reaches the socket. Context switches rose from 3.9 to 4.4 an operation.
- **The other schedule exposed a gap in the search for a cell.** A holder that stays behind while it tries a vacant plane was in no window. A search now also asks the three previous owners.
- **The confirmation cannot share a round with the first commit,** even on one satellite. The entry would be in the holder's log before the sender's lease is confirmed, and could commit later.
