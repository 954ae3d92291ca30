# During a drain, a slow host left a cell on one host

host-6. Found by a model tester of the [rule of two hosts](write-was-only-on-one-host.md). 0.6.0 does the same.

**Symptom.** One of three hosts is drained, and a second one's syncs take 200 ms. Within 2-4 s all voters were on the third host, which had the standby too, and it acknowledged writes alone.
The loss of its disks then lost the whole cell, in five of five runs. A throttled link instead of the slow disk lost acknowledged messages.

**Rule.** Slowness or a drain never puts all copies of an acknowledged write on one host. Only silence does: 10 s without any frame from another host (`host_timeout`).

| Violation | Found by | Fix |
|---|---|---|
| The planner replaced the slow voter by a satellite of the holder's host, which ended the wait for a second host | The tester | No step leaves the voters on one host. The planner keeps the slow voter, or else takes a draining satellite. |
| A step between two placements on two hosts could replace the only voter of the second host first | Reading | No step leaves fewer hosts than both the voters and the placement have. |
| A command committed on one host once its proposal had expired, after 1.5 s, and reads then saw it | Reading | Every command waits. Proposals no longer expire on a holder. |
| A replica was retired although no other on a second host had the commit | Reading | It stays until one has. |
| Healing replaced an archive partition's last holder on a second host, if that host was too slow or full for ten minutes | Reading | That holder stays while another host runs. |
| A receipt with four copies could omit the one on the second host | Reading | Other hosts come first. |

The engine enforces the first four in `replica/shared_hosts.rs`. The standby needs no rule of its own, because the voters span two hosts.
A throttled host looks like the slow one to the planner, which probably explains the audit's one write with both copies on one host. That run was not repeated.

**Rejected.** Never using one host would stop a cluster that `zimra recover` has restarted on its last one. Heartbeat responses as the evidence would take a throttled host for a lost one sooner than any frame does.

**Cost.** Beside a drained or lost host, writes are as slow as the second host, and wait while its disk hangs. After the loss of all hosts but one, they resume after 10 s instead of about 2 s, unless the others are retired or the cell is recovered.
A link that delivers no frame for 10 s counts as cut.

**Open.** A model tester of this fix lost no write, but 6 of 1,360 receipts named one host, each at a change of voters. By reading, `stored_on` is that of the newest committed entry, which need not be a command. No fix was tried.

**Tests.** `shared_hosts` in `zimra-replication` and `zimra-sim`, and `last_holder_on_a_second_host_stays_until_that_host_is_silent`.
They replace `expired_proposal_holds_back_no_commit_without_a_second_host`, which asserted the third violation.
