# A throttled successor took a cell that it could not carry

stress-6 and K31. Found in `handoff_sweep.toml` ([handoff-latency.md](../handoff-latency.md)), and reduced by a model tester on real processes.

**Symptom.** A successor limited to 125,000 bytes a second took a healthy holder's cell, and failed half of its writes for a tenure.

**Cause.** A follower receives the log once, and a holder sends it two or three times. The handoff tested only the former.

| Option | Verdict |
|---|---|
| A holder whose heartbeats queue gives its cells away | Not built. It cannot tell its link from an overloaded host, where each next holder would pass the cells on. Writes fail until it has decided. |
| The same, only if it sends less than its predecessor did | Not built. Writes still fail first. |
| The holder has the next owner send a burst, and compares it with another voter's | Chosen. |

**Fix.** `zimra-core/src/link_probes.rs`. A satellite that is told that its link is slow accepts no replicas for 9 s, so the old owner keeps the cell and then hands it to the
next replica, as for a successor that is down. It also tells its clients to leave, because forwarded feed pages would fill the same link. The script's sends now all succeed.

**Cost.** Above about 10 KB a second, a worker causes one burst of up to 1 MiB every 3 s around handoffs. A link whose throttle has ended stays unused for up to 9 s.
A burst proves at most 10 MB a second. A link that is throttled later than 2 s before the handoff is [detected afterwards](holder-with-a-full-link.md).

**Test.** `throttled_successor_fails_no_write`. Its first form sent every write to the scheduled owner, which no fix can pass: forwarding and the replies alone
exceed the link. It now follows the lease, as clients do, and has five rates. Without the fix, three of them fail 177, 87 and 8 writes.
`client_follows_the_lease_past_a_throttled_successor` uses the real client's logic. It first started at 200,000 bytes a second, because the simulator's links have no priorities,
and at 125,000 the report was lost. That rate passes now, and is part of the test.
