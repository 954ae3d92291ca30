# The 2 s and 10 s limits are missed

**Open.** Found by load runs and the simulator.

## The load seeds (K37)

Every change of the product changes which seeds fail. All but one of the 112 keep P1-P5 after [two](bugs/answer-queued-past-its-limit.md) [fixes](bugs/lost-packet-made-an-answer-late.md).

| Check | Seeds | Cause | Test, expected to fail |
|---|---|---|---|
| Writes are answered within 2 s | `owner-power-loss` 12; one write, after 2.02 s | Both its request and its answer lost a packet. | `every_load_seed_keeps_the_promises` |
| All checks, with the [first settings](strict-checks.md) | 18 of 112 at c786d497, none with a late write | Probably the normal load already saturates the host. | `every_heavy_seed_passes` |
| Goodput is 85% of the capacity | 5 of 16 overloads of a host, at 76-84%; none of a satellite | Writes are shed last and are retried, and cost ten times as much as a feed load. The larger reads lowered it in some seeds. | `every_overload_seed_passes` |
| No election | About 1 in 30 overloads | In the one that I traced, the third voter campaigned 45 ms after a transfer to a busy successor. | The same |
| No failed write in a failover | 7 of 8 at 70% of the capacity | The worker is 96-99% busy before the fault. Its successor sheds writes for 2 s or more, and the client returns the refusal once the announced delay exceeds its retry period. In seed 0 it still sheds 10 s later, so no retry rule helps. P5 holds. | `owner_at_70_percent_of_its_capacity_loses_power_and_no_write_fails` |

| Change | Effect on seeds 0-15 | Kept |
|---|---|---|
| Feed loads keep their unused quota while they are congested | Mean goodput of `satellite-overload`: 89% to 92% | Yes |
| The retry delay counts only the time of shedding, which had jumped by a second when feed loads stopped waiting | `successor-power-loss` 11 fails no write; `retry_delay_omits_the_time_in_which_writes_were_not_yet_shed` | Yes |
| A refused write is retried for 8 s instead of 2 s | At 70%, 1 of 8 seeds failed instead of 7. Its effect on overloads is unmeasured, and the default timeout is 1.8 s. | No |
| Larger batches of feed loads, or smaller ones of writes | More goodput on a host short of CPU time, but it only trades writes for reads | No |
| Feed loads may wait 200 ms | 118% on one satellite, but no gain on a saturated host, where two seeds had elections and one a late write | No |
| Feed loads ignore the network's delay | 5 seeds had late writes | No |
| A refused write is always retried once | 7 seeds still had errors 5 s after the overload | No |

Since [later changes](work-that-a-shortage-creates.md), all 144 default seeds keep P1-P5, in two builds. Nothing removed the cause of the first row: no seed now loses both packets.
Three seeds still fail another check: `cpu-throttle` 12 by refusals, and `successor-power-loss` 4 and 11 by latency.

## Real clusters

Every run is listed here or in the linked entries. The machine had 32 cores, and always ran other builds or clusters. P1-P4 held in each run that was checked.
"Late" counts writes that no satellite answered for 2 s, and then late feed entries and events. Most builds also traced each write's attempts.

| Scenario | Load average; cores of steal | Late | Notes |
|---|---|--:|---|
| `all_faults` (K33) | 65-170; 0.4 | 0; 0 | Passed every criterion, with 440 faults |
| `host_faults` on five local hosts, scale 0.001 (K32) | 100-150; 0.5 | 0; 0 | Three hosts stopped and then killed, and two paused. Longest stall 1.3 s |
| The same through gateways, scale 0.004 | 135-170; 1.7 | 0; 0 | Longest stall 1.4 s; 27 refusals failed a criterion |
| `busy_failover` (K43) | 35-115; 0 | **15,876; 5,517** | Builds had priority, by my mistake; see below |
| `busy_failover` | 40-77; 0 | 0; 0 | No error, a stall of 1.1 s; three latency criteria failed |
| `far_fanout` | 110-256; 0 | **137**; 0 | I ran it beside the next row, which left 1-3 idle cores for most of the run |
| `handoff_sweep` (K38) | 116-271; 0 | **About 10,000** | Interrupted and not checked; counted in the trace |
| `handoff_sweep` | 140-293; **8.7** | **22,254; 65,532** | Its sessions started without an error. It collapsed before the first fault, and did not recover under load. For 3 more feed entries, no read decided between late and lost (`MissingFeedEntry`); I did not keep the history |
| `saturation` on `dev`, two shared cores (K34) | 90; 0 | **6,086; 106** | |
| The same | 65-100; 1.5 | **61,542; 269** | |
| The same at scale 0.002, three runs | 80-195; 5.6-6.6 | **969, 56, 42**; 0, **68**, 0 | |
| 15,000 sessions start within 5 s on `dev`, then a pause and a power loss; two runs | 115-165; 0.3 or less | **2,040, 2,793; 931, 514** | The satellites got 1.5 cores |
| The same, without the fixes below | About 60-80; under 0.3 | **25, 4**, 0, 0, **68**, 0, 0, **548** | Violations of both kinds together |
| Beside each of those, with the fix of hedges | The same | **89, 9**, 0, **2, 35, 2, 8**, 0 | No difference that exceeds the noise. The first two had both fixes |
| `saturation` on `dev`, one core | About 60-80 | **14,573; 3** | The test below |

`stale_owner`, `overload`, the `busy_failover_*` scenarios, the preload at scale 0.05 (K38) and `whole_peak` (K44) were not among these runs. `saturation`, `handoff_sweep` and
`largest_cell` have their first, heavier settings again.

I started the runs with `setsid`, which gave each its own scheduler autogroup. All of a run's threads then shared one weight, and `nice` in other groups had no effect. Workers
waited 200-500 ms for a core, although some were idle. The `full` runs after the first had an autogroup niceness of -15. That may also explain the idle cores of K43.

### Where the late writes waited

| Trace | Cause | Result |
|---|---|---|
| No first attempt for up to 8 s, or no hedge | The client suspected every satellite. | [Fixed](bugs/every-satellite-suspected.md) after the `full` runs |
| On a silent satellite, until a ping timed out | Four other requests had all hedges. | [Fixed](bugs/write-waited-for-a-hedge.md). One run of K32 had this symptom |
| `outcome_unknown` after 2.0-2.5 s; the most common | The write waited until its deadline. Its time in the socket, and that of its answer, exceeded the worker's estimate. | [Fixed](bugs/answer-waited-for-long-turns.md) for turns of up to about 400 ms |
| A refusal after 2-7 s | A starved satellite read more slowly than its clients sent. | [Fixed](bugs/requests-waited-in-sockets.md) |
| A hedge after 2 s | The satellite answered probes while it held the write, and then failed. | No satellite can answer that in time |

Commit 8ea8d7f changes only where a call waits within its deadline, and ten host faults with it had no late write. So I do not think that it causes K32.
I ran no build without it, and no real hosts.

The last three rows need a caller that has raised its timeout, as the load generator does. By default the client and the terminal answer after 1.8 s by their own timers.
The checker stays as it is, because that answer could never be late (K36). Late feeds reach every user: a cell cannot refuse the posts that other cells accept.
Two causes are fixed: [false reports of slow links](bugs/late-turns-passed-for-a-slow-link.md) and [starved fan-out](bugs/fan-out-starved-by-late-turns.md).

| Not built | Why |
|---|---|
| Answer earlier, by the longest recent turn instead of the mean | The next stall can always be longer, and an earlier `outcome_unknown` adds a retry. |
| Refuse posts while their cell's notices are late | A slow destination looks like a failed one, which would then stop every author with a follower there. |
| Clients refuse requests locally, in proportion to their refusals | The most promising step. But a refusal does not say whether one account or the satellite caused it, so one account could shut out a terminal's other users. |

`satellites_on_one_saturated_core_keep_the_time_limits` is expected to fail. It takes minutes: `cargo test --release --workspace saturated_core -- --ignored`.

Far requests that time out with no fault (K39) did not recur in them: `all_faults` and the second `busy_failover` had no unexpected error in 28 million operations.
[A restart of the whole cluster](bugs/writes-during-a-cluster-restart.md) has its own entry.

A later run of the unmodified `handoff_sweep.toml`, beside two builds and with 0.9 cores of steal, kept P1-P5 with no error in 16.3 million operations.
It missed seven latency criteria: the p99 was 83 ms for local sends and 49 ms for feed loads.

## Runs on reserved cores

`stale_owner.toml` broke P5 on the idle machine, through [a stall of the disk](bugs/shared-disk-stall.md). With that fix, it kept P1-P5 at scale 0.001 for 100 s on 8 cores.
It missed 12 criteria there, one by a stall of 5.4 s after a kill, which is undiagnosed. At its own scale, at 8c991fa and beside a tester's small clusters, **7 writes were late**,
and 1,134 errors unexpected. The longest stall after an owner's fault was 3.4 s, against 1.4 s for 0.4.0 on a faster machine. Both are [diagnosed, and the late answers fixed](bugs/turns-outgrew-the-allowance.md).

`saturation.toml` with two cores for the satellites kept P1-P5 on its own `full` profile, once before and once during these fixes. It had 4 and 6 unknown outcomes, which fails a criterion.
On `dev`, cells hand off every 10 s, and it does not keep P5. Each row adds to the one above, and has one figure for each run. Builds on the other cores made the speed vary.

| Build | Cores; scale | Late writes | Late feed entries and events |
|---|---|---|---|
| Before | 2; 0.004 | 12,826 | 0 |
| | 1; 0.004 | 31,246 | 0 |
| [Feed loads use their quota](bugs/feed-loads-shed-despite-quota.md) | 2; 0.004 | 6,933 | 32 |
| [Larger reads](bugs/requests-waited-in-sockets.md) | 2; 0.004 | 1,250 | 14 |
| [Earlier answers](bugs/answer-waited-for-long-turns.md), in two variants | 2; 0.004 | 146, 377, 110, 1,414, 1,707 | 19, 346, 170, 166, 16 |
| More handshakes; the last run without earlier answers | 2; 0.004 | 27, 2, 104 | 12, 6, 0 |
| [No false slow links](bugs/late-turns-passed-for-a-slow-link.md) | 2; 0.004 | 4, 0, 3, 0, 0, 2, 3 | 0, 0, 12, 258, 6, 0, 0 |
| | 2; 0.0055 | 2,706, 10,997 | 808, 55 |
| Not kept: notices wait 3 s for their cell | 2; 0.004 and 0.0055 | 0, 89 | 0, 264 |
| [Fan-out keeps its batch](bugs/fan-out-starved-by-late-turns.md) | 2; 0.004 and 0.0055 | 35, 417 | 0, 0 |
| | 1; 0.004 | 3,868 | 0 |
| c60d656; both kinds together | 1; 0.004 | 10,681, 14,046 | |
| Beside those, with allowances for [long turns](bugs/turns-outgrew-the-allowance.md) and [a lost packet](bugs/lost-packet-made-an-answer-late.md) | 1; 0.004 | 272, 6,789 | 0, 0 |

With two cores, errors now end within 5 s of the load at scale 0.004, but not at 0.0055. One core cannot carry even the normal load.
Most late writes of the last traces were sent 0.8-2 s after their start, as a hedge or probably after a handshake with a starved successor. That remains open.

At 8c991fa, the unmodified `overload.toml` kept P1-P5 on the whole machine, with 0.6 cores of steal. It missed eight latency criteria, such as 79 ms for the p99 of local sends.
So did `handoff_sweep.toml` (0.45 cores of steal; six criteria missed; 75 ms) and `busy_failover_successor.toml` (0.25; five; 100 ms).
