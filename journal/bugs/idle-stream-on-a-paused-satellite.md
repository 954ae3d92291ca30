# An idle stream stayed on a paused satellite

K41. Found in a fault run ([client-failover.md](../client-failover.md)).

**Symptom.** A client that only listened got no event for 3.7 s, although the next holder was elected within one.

**Cause.** A request's hedge detects a silent satellite, but streams had only the ping after 2 s and its timeout of 1.5 s.

**Fix.** Silence can only be detected by asking, so a connection with only streams is pinged after 1 s. Its timeout follows the measured round trip: 750 ms and twice that,
plus any announced overload. So a far or slow satellite keeps the former 3.5 s in total.

**Cost.** Twice the pings on such connections. A satellite that suddenly stalls for over 0.8 s loses them.

**Tests.** `idle_stream_leaves_a_paused_satellite_within_two_seconds` fails without the fix. `idle_stream_stays_on_a_satellite_that_becomes_slow` guards the other side.
