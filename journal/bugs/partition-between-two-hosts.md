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

## A write whose token is revoked meanwhile

Seed 7 of the two-way partition gave a `RevokeSession` `outcome_unknown`, and seed 2784 did so without a partition, after one satellite had stopped. In both, the satellite's first
forwarded attempt was dropped, a recovery revoked the token, and the next attempt got `unauthenticated`.

That refusal promises that the request saved nothing. But the forwarder sees the same if the first attempt was saved before the revocation, and only its answer was dropped.
So `outcome_unknown` is the only sound answer, and the check was wrong. The client's repeat gets 401 at once.

| Option | Verdict |
|---|---|
| The holder remembers the calls that it has executed | Not built. That proves nothing about an earlier holder or process, unless a clock bounds the call's age, and no safety may depend on one. |
| The holder fences the key, as after a suspension | Not built. It settles only a key that was never accepted. Both seeds repeat an accepted write, whose result a revoked token must not get. |
| The forwarder tests the path before the first attempt | Not built. It adds a round trip to every forwarded write on an idle path, and misses a lost answer. |
| The check excuses this case | Chosen, and reviewed by someone else. |

`is_outcome_undecidable` requires all of: the code is `outcome_unknown`, the account has requested a recovery with that token, and the simulator has dropped a frame with the write's key during the request.
`partition_between_two_of_three_hosts_breaks_no_promise` runs all ten seeds again.

The audit of a rolling upgrade once got `outcome_unknown` for a post, 1.8 s after its host had stopped. Its workload also posts with revoked tokens, and the failed run did not keep the session, so this cause is inferred.
In 152 restarts under the ordinary workload no request failed, nor in 400 simulated rolling restarts. With devices that post without pause, 22 posts with a revoked token got that answer in 48 restarts,
and none with a valid token. Those came within 0.35 s, from the terminal; the wait of 1.8 s was not reproduced.
The audit now repeats such a post, requires 401, and excuses the first answer only within 2 s of a stop.
