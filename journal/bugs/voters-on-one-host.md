# Healthy with two voters on one host (operator-4)

**Found by** a model tester of the operator's tools.

**Symptom.** After one step of a rolling restart, `status --wait-healthy` succeeded within 0.1 s, while the restarted host had no voter.
Losing the host with two voters then needed `zimra recover`. A second drain moved all three voters to one host, which was healthy too.

**Cause.** The status counted voters, not their hosts, and a drain started whatever the other hosts' state.

**Fix.** A group is under-replicated if its reachable voters are on fewer hosts than three, or than the hosts that are not draining. The
metrics and the map use the same test. A drain starts only while two other hosts can take the cells, and returns only when every served
cell is spread over them. A handoff never puts two voters on one host, so it does not change the result.

**Limit.** During a membership change the status sees the old and the new voters together, so it is early by that change's two commits.

**Cost.** A rolling restart waits for the cells to be copied back to each host.

**Tests.** `cell_with_two_voters_on_one_host_is_under_replicated_once_the_drain_ends`, which prolongs the interval with full disks, and
`second_drain_of_three_hosts_leaves_the_voters_on_two`.
