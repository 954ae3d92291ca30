# A write was acknowledged by two satellites of one host

**Found by** a model tester of the core, as a lead, and reproduced on simulated engines.

**Symptom.** While only two hosts run, two of a cell's voters share one. If one of them was the holder, the other host received a write up to 600 ms after its
acknowledgement, so the loss of the shared host's disk lost it, even through `zimra recover`.

**Cause.** The follower that receives entries at once was chosen by distance alone.

**Fix.** A follower on another host is preferred.

**Cost.** On two hosts, the chosen follower may be the more distant one.

**Test.** `write_of_a_holder_that_shares_its_host_is_acknowledged_by_the_other_host` fails without the fix.

## A late or failed follower

If that follower was down or 15 ms late, the shared host still committed alone. Waiting had been rejected, because a cell must survive the crash of one voter.
But on three or more hosts, two voters share a host only after another fault, and availability is promised under one at a time.

**Fix.** There, no awaited proposal commits before two hosts have synced it (`replica/shared_hosts.rs`). Two simpler rules stop the group for good:

| Rule | Why not |
|---|---|
| A quorum of voters on two hosts | The membership change that replaces the failed voter could not commit. So a learner's copy counts. |
| The same for every entry, with learners | A group could not move to the only running host, and `zimra recover` ignores a group with a holder. So a proposal stops holding the commit back when it expires. |

**Cost.** With a host down or drained, the failure of the voter on the second host delays writes until its replacement has the log, and a slow one slows them.

**Open.** A cluster of two hosts is unchanged, because one fault would delay its writes. The expiry of proposals was [later replaced](slow-host-left-a-cell-on-one-host.md).

**Tests.** `on_three_hosts_no_command_is_acknowledged_before_a_second_host_has_it` and `group_that_awaits_a_second_host_moves_to_the_only_running_one`.

## During a partition of two hosts

**Open.** A model tester saw that a holder replaces its voter on the host that it cannot reach by one on its own host, although three hosts run. With the rule above, that costs only availability.
`cell_keeps_its_voters_on_three_hosts_during_a_partition` is expected to fail. These remedies were weighed, and none was built:

| Option | Obstacle |
|---|---|
| Keep the unreachable voter | A crash of the third host's voter would then wait for an election and a relay route, instead of failing no write. |
| Relay replication to that voter | It keeps three hosts, except until the route is found. The third host would carry that traffic, and an overload that delays direct pings would start it. |
| Put both followers on the third host | The holder's copy is then on a host of its own, unless its disk is the late one. Each handoff would copy the cell twice, also during every drain. |
