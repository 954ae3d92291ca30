# The 2 s and 10 s limits are missed

**Open.** stress-6 and social-6 were found by model testers on real processes, K40 by reading, and the others by load runs and the simulator. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| stress-6, K31 | A successor limited to 125,000 bytes a second takes the cell and fails half of the writes. The test sends the same 80 KB a second from one account: 309 of 560 fail. | The handoff does not test whether the successor can send. | `throttled_successor_fails_no_write` |
| K35 | Under load a failover takes over 2 s. | Queue delay extends the followers' promises. | `failover_takes_under_two_seconds_while_heartbeats_queue` |
| K36 | The Rust client's caller waits 10 s. | The client retries until its default timeout. | `write_with_the_default_timeout_is_answered_within_two_seconds` |
| social-6 | Near 1,024 streams, a handoff delays events by up to 24 s. | The last poll of a stream that has moved still counts. | `all_permitted_streams_can_move_to_the_next_holder` |
| K41 | An idle stream stays on a paused satellite for 4 s. | It pings after 2 s, and then waits 1.5 s. | `idle_stream_leaves_a_paused_satellite_within_two_seconds` |
| K40 | A peer that answers `NotHolder` is still tried last. | That answer never counts as a reply. | `not_holder_for_an_attempt_after_a_timeout_shows_that_the_owner_is_responsive` |
| K37 | At bd71601, 6 of the 32 overload seeds fail: four by goodput, one by an election, one by a write of 2.13 s. | See [slowdown](slowdown.md#the-simulators-capacity). | `every_overload_seed_passes` |

These need a whole machine and do not fail in every run. They were not run again, and have no diagnosis. Each command follows `zimra-bench run`.

| Id | Symptom | Command |
|---|---|---|
| K33, K18 | Late writes and stalls of 5.5 s under faults; reports of backward feed reads that were never explained | `scenarios/all_faults.toml --history FILE` |
| K34 | Late writes on a machine that is short of CPU time | `scenarios/saturation.toml --scale 0.004`, with the satellites on two cores |
| K38, K43 | Late writes while sessions start, and when a busy satellite fails | `scenarios/handoff_sweep.toml --set warmup_s=60`; `scenarios/busy_failover.toml` |
| K32 | Late writes when a host loses power | `scenarios/host_faults.toml --join DIR --host-faults FILE` |
| K44 | The design peak was never served | `scenarios/whole_peak.toml`, on many machines |

No test shows `overloaded` from a cut-off satellite or the handling of expired requests (K40), the wrong winner where slots wrap around (K35),
or the restart of a whole cluster (K41).
