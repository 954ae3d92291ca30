# The 2 s and 10 s limits are missed

**Open.** Found by load runs and the simulator. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K37 | At bd71601, 6 of the 32 overload seeds fail: four by goodput, one by an election, one by a write of 2.13 s. | See [slowdown](slowdown.md#the-simulators-capacity). | `every_overload_seed_passes` |

These need a whole machine and do not fail in every run. They were not run again, and have no diagnosis. Each command follows `zimra-bench run`.

| Id | Symptom | Command |
|---|---|---|
| K33, K18 | Late writes and stalls of 5.5 s under faults; reports of backward feed reads that were never explained | `scenarios/all_faults.toml --history FILE` |
| K34 | Late writes on a machine that is short of CPU time | `scenarios/saturation.toml --scale 0.004`, with the satellites on two cores |
| K38, K43 | Late writes while sessions start, and when a busy satellite fails | `scenarios/handoff_sweep.toml --set warmup_s=60`; `scenarios/busy_failover.toml` |
| K32 | Late writes when a host loses power | `scenarios/host_faults.toml --join DIR --host-faults FILE` |
| K44 | The design peak was never served | `scenarios/whole_peak.toml`, on many machines |

No test shows the restart of a whole cluster (K41).
