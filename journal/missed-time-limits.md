# The 2 s and 10 s limits are missed

**Open.** Found by load runs and the simulator.

## The load seeds (K37)

All 112 seeds now keep P1-P5 ([the late write](answer-queued-past-its-limit.md)). So did 48 further seeds of `host-overload`, 12 at twice its capacity
throughout (K34), and 16 cold starts at full capacity (K38). The simulator therefore reproduces neither K34 nor K38. Its own checks still fail:

| Check | Seeds | Cause | Test, expected to fail |
|---|---|---|---|
| Goodput is 85% of the capacity | 4 of the 32 overloads, at 78-84% | Writes are shed last and are retried, and cost ten times as much as a feed load. | `every_overload_seed_passes` |
| No election | About 1 in 30 overloads | In the one that I traced, the third voter campaigned 45 ms after a transfer to a busy successor. | The same |
| No failed write in a failover | 7 of 8 at 70% of the capacity | Probably the backlog is shed for longer than the client's retry period. | `owner_at_70_percent_of_its_capacity_loses_power_and_no_write_fails` |

| Change | Effect on seeds 0-15 | Kept |
|---|---|---|
| Feed loads keep their unused quota while they are congested | Mean goodput of `satellite-overload`: 89% to 92% | Yes |
| The retry delay counts only the time of shedding, which had jumped by a second when feed loads stopped waiting | `successor-power-loss` 11 fails no write; `retry_delay_omits_the_time_in_which_writes_were_not_yet_shed` | Yes |
| Feed loads may wait 200 ms | 118% on one satellite, but no gain on a saturated host, where two seeds had elections and one a late write | No |
| Feed loads ignore the network's delay | 5 seeds had late writes | No |
| A refused write is always retried once | 7 seeds still had errors 5 s after the overload | No |

## Real clusters

These need a whole machine and do not fail in every run. They were not run again, and have no diagnosis. Each command follows `zimra-bench run`.

| Id | Symptom | Command |
|---|---|---|
| K33 | Late writes and stalls of 5.5 s under faults | `scenarios/all_faults.toml --history FILE` |
| K34 | Late writes on a machine that is short of CPU time | `scenarios/saturation.toml --scale 0.004`, with the satellites on two cores |
| K38, K43 | Late writes while sessions start, and when a busy satellite fails | `scenarios/handoff_sweep.toml --set warmup_s=60`; `scenarios/busy_failover.toml` |
| K32 | Late writes when a host loses power | `scenarios/host_faults.toml --join DIR --host-faults FILE` |
| K44 | The design peak was never served | `scenarios/whole_peak.toml`, on many machines |

No test shows the restart of a whole cluster (K41).
