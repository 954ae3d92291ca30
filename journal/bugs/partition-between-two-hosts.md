# A partition between two of three hosts stopped the calls between their cells

history9-1. Found by a model tester who checked clients' histories on hosts in network namespaces.

**Symptom.** While packets between two hosts were dropped for 25 s, a post took 23 s to reach a feed on the other host, and every send to a group there got `outcome_unknown`.

**Cause.** Each holder keeps its quorum with the third host, so no lease moves. Answers and calls to workers (the outbox, the archive) had only the direct path.

| Option | Verdict |
|---|---|
| Return the answer of a forwarded call through its forwarder | Not built. Calls to workers have no forwarder. |
| Move the leases to the third host | Not built. It would carry all cells, and archive holders cannot move. |
| Relay calls and answers below the state machine of calls | Chosen. It covers cells, the directory, the outbox and the archive. |

**Fix.** `zimra-core/src/detours.rs`. A worker whose call to a host is late pings it directly and through a third host, and uses the relay while only that ping is answered.
The script's post now arrives after 2.8 s, and 30 of 30 sends succeed. The simulator found two mistakes in the first form:

- Relayed frames counted as signs of a working link, so a successor that could not be reached was reported as slow.
- A follower that heard its holder but could not reach it forwarded calls on the dropped path. It now probes too.

**Cost.** With three or more hosts, up to two pings every 0.5 s from each worker to each host that is late or detoured. Relays carry the calls of a partition.
Each worker finds its own detour, which delays its first call by 0.22 s and two round trips, and its first notices by about 2.4 s. Replication is not relayed.

**Tests.** `partition_between_two_of_three_hosts_breaks_no_promise` and `one_dropped_direction_between_two_of_three_hosts_breaks_no_promise` in the simulator.
Both fail without probes. `pong_for_a_ping_before_a_reboot_prevents_no_detour` covers a third mistake, which I found by reading.

**Open.** Of 250 simulated runs with one direction dropped, one gave a feed load a retry signal 11 s into the partition. All 250 with both directions dropped passed.
Of four later failures that I traced, three were far writes that lost 0.5-1 s before their first attempt arrived, and then needed several round trips across the globe.
The fourth was a feed load that fetched its page four times, as the revisions of its authors kept changing. Sending an attempt along with the probe would save a round trip; I did not build that.
In about 5 of 1,000 seeds, a satellite also reports a slow link, which I did not trace. `one_dropped_direction_passes_for_no_slow_link_in_any_seed` shows that.
`one_dropped_direction_fails_no_request_in_any_seed` is expected to fail.

In one seed of the two-way partition, a write was repeated 260 ms after a recovery had revoked its token, and got `outcome_unknown` after 8 s.
By reading, its first attempt was lost in the partition, and `unauthenticated` is not final, so the caller could not report that refusal. I did not trace the attempts.
Since a change of the standby shifted the seeds, a `RevokeSession` of seed 7 gets `outcome_unknown` instead, which I did not trace at all.
`revocation_gets_its_result_during_a_partition` runs that seed, and is expected to fail.
