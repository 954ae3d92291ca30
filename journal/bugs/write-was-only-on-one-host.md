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
