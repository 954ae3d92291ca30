# A starved owner kept its leases

## Problem

At f1e3c89, on a quiet 32-core machine:

| Scenario | Errors | Elections | Other |
|---|--:|--:|---|
| `starved_owner` | 262,027; 316,999; 461,175 | 363; 227; 0 | Local send p99 9.0, 7.7 and 8.6 s; 42, 12,330 and 1 violations of P5 |
| `starved_machine` | 1,769,246; 717,990 | 25,375; 11,036 | In a third run a generator failed under steal |

Steal time is in neither field of `schedstat`, so the slowdown stayed 1 and no thread split. No placement depended on CPU time either.

## Design

[Overload control](../docs/overload.md#a-starved-satellite) has the rules. A thread's stalled time is its wall time, less its CPU time and the sleep that it asked for.
The worker itself decides, and then does what it does for a slow link. These options were rejected without a measurement:

- **Turn lateness as the signal.** A worker's own load causes it too, and a peer would be as slow with that load.
- **Steal in the slowdown.** A light, throttled thread would measure 40 and shed all writes, although no thread gains what it yields.
- **Each holder judges its peers.** Two holders can disagree, and pass a lease to and fro.
- **Sync latency from the engine.** It includes the worker's own lateness. The signal for slow disks comes from the log's thread.

## Results

`starved_owner` passed three of three runs with no error, election or violation, and a local send p99 of 76, 73 and 75 ms. The last two builds had no link-time optimization.
The gain of counting steal in thread splitting was not measured alone.

| Failing seeds of 16 | Before | Moving leases | All changes |
|---|--:|--:|--:|
| `cpu-throttle` | 16 | 5 | 5 |
| Of those, with errors from 5 s into the fault | 16 | 0 | 0 |
| Of those, with elections | 0 | 2 | 0 |
| `cpu-shortage` | 1 | | 0 |
| `host-overload` | 7 | | 4 |
| `successor-power-loss` | 1 | | 0 |
| `cold-start` | 1 | | 0 |
| The other four scenarios | 0 | | 0 |

Any change moves the failing seeds, so only the first three rows show an effect.

## What failed

- **A transfer to a busy successor caused an election.** The old holder's resignation reached the third voter, whose vote request overtook the transfer
  in the successor's input. Now only the successor gets the resignation until the transfer has ended.
- **An idle, throttled worker seemed recovered after 4 s,** and was staged again. The simulator had postponed its turns without counting the late wake-ups.

## Second round

Real processes on the `dev` profile, with 400 sessions in six cells of one owner, and a fault of 20 s. The figures are from 5 s into it, one run each on a
machine that was also compiling. No run had an error or an election.

| Fault | Transfers | Local send p99, ms | Result |
|---|--:|--:|---|
| The owner is stopped for 85% of the time | 12 | 62 | The cells leave and return |
| The same, with the cluster on two cores | 12 | 64 | The same |
| The owner's syncs take 400 ms | 12 | 63 | The same |
| Its nearest follower is stopped for 85% | 0 | 88 | The follower gives up its votes |
| Every satellite is stopped for 85% | 0 | 388 | Nothing moves |
| The owner is stopped for 85% during 1.5 s of every 4 s | 66 | 317 | Each period moved the cells twice, too late to help |

- **A relapse now doubles the time of a recovery.** The last row then had 12 transfers, in a run whose latency was void because the load average was 350.
- **The late feed entries of `cpu-throttle` had waited at the starved owner.** Senders of notices address the scheduled owner, and no reply names the holder, so it relayed
  all of them after its leases had left. It now tells each sender to try it last for 9 s. Seeds with late posts fell from 4 of 16 to 0, and those that break P5 from 6 to 1.
  Other commits lie between the two runs.
- **42 workers of a saturated machine gave up their leases.** The likely cause is that a light peer is woken promptly, and reports room that it lacks. A peer on the same host,
  with the same affinity and priority, now counts as waiting as long as the worker itself. Idle time from `/proc/stat` would cover other hosts too, but was
  rejected unmeasured: a thousand threads would read it just when CPU time is short.
- **A light follower has almost no timers,** so by reading it would not notice steal time. 50 ms of stolen time in a sample now start its regular wake-ups.
- With a load average of 270 on the test machine, the throttled owner kept its cells, because no peer had room.

## Whole hosts

On 16 hosts of 8 cores at a tenth of the peak, each 70-90% busy, workers gave up their leases 773 times, 20-50 of a host at once. The run had 116,000 handoffs instead of
66,000, and its errors came in those periods. The log did not name the cause, and now does. By reading, the cause is this: a host's run queues stall all its workers, their light
successors on the next host are hardly stalled, and that host then gets twice its load.

- A peer's stall ratio cannot show room: the wait after a wake-up is large beside a light thread's turn even on an idle host.
- So a peer on another host reads its cores' idle time, only while it has a starved peer. That removes the objection to `/proc/stat` above.
- Even an idle host cannot take all the load of a saturated one, so the workers leave in turns. Stolen time still moves them at once.

## One table of peers

The calls' table of peers, the engine's table of reports and the two maps of the link checks are now `HealthTable`. The engine keeps its heartbeat state and its
grants, on which leases rely. `Failovers`, `UnreachableTargets` and `UnreachableCells` are keyed by cell, and the relay routes by host, so they did not fit and remain.

## Open

- A few writes in the first second of a throttle can take just over 2 s, as in `cpu-throttle` seed 5. That seed and five others also have 1-15 refusals later than 5 s into the fault. Neither is diagnosed.
- A link check can take a throttled owner for one with a slow link, which delays the return of its cells by 9 s. That is a guess from the times of one trace.
- A saturated host can still move leases to light satellites of another saturated host.
