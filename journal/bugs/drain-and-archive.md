# A drain ignored the archive (operator-5)

**Found by** a model tester of the operator's tools.

**Symptom.** On five hosts, two drains both printed "safe to stop". Once both hosts were stopped, 4 of 8 accounts got 503 for each write
whose key needs a lookup in the archive.

**Cause.** `drain` and `status` examined only replication groups.

**Fix.** The status describes every archive shard. A holder counts only if it answers and reports its store as compared with its peers,
undamaged and writable. A drain waits until each shard of the host has two such holders on other hosts that are not draining.

A holder that was cut off does not know that it missed a batch. The cell does, but not which holder it was, so a drain also waits while any
cell reports a missing third copy. Under load that gauge is briefly 1 without a fault, so the status asks again for up to 1 s.

**Cost.** While an archive holder is down and its cells archive, no other host with an archive shard can be drained. With two hosts, no host
that has two holders of a shard is safe to stop. On two hosts of `dev`, `drain` timed out for each, in 0.4.0 too, because each has two voters of a directory shard.

**Test.** `second_of_five_hosts_is_not_safe_to_stop_while_an_archive_shard_needs_it`.
