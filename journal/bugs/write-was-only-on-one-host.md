# A write was acknowledged by two satellites of one host

**Found by** a model tester of the core, as a lead, and reproduced on simulated engines.

**Symptom.** While only two hosts run, two of a cell's voters share one. If one of them was the holder, the other host received a write up to 600 ms after its
acknowledgement, so the loss of the shared host's disk lost it, even through `zimra recover`.

**Cause.** The follower that receives entries at once was chosen by distance alone.

**Fix.** A follower on another host is preferred.

**Cost.** On two hosts, the chosen follower may be the more distant one.

**Test.** `write_of_a_holder_that_shares_its_host_is_acknowledged_by_the_other_host` fails without the fix.

**Limit.** If that follower is down or 15 ms late, the shared host still commits alone. Waiting for it would stop a cell after the crash of one voter, which it is promised to survive.
`zimra status` lists such a cell as under-replicated.

## During a partition of two hosts

**Open.** A model tester saw that a holder replaces its voter on the host that it cannot reach by one on its own host, although three hosts run.
`cell_keeps_its_voters_on_three_hosts_during_a_partition` is expected to fail. These remedies were weighed, and none was built:

| Option | Obstacle |
|---|---|
| Keep the unreachable voter | A crash of the third host's voter would then wait for an election and a relay route, instead of failing no write. |
| Relay replication to that voter | It keeps three hosts, except until the route is found. The third host would carry that traffic, and an overload that delays direct pings would start it. |
| Put both followers on the third host | The holder's copy is then on a host of its own, unless its disk is the late one. Each handoff would copy the cell twice, also during every drain. |
