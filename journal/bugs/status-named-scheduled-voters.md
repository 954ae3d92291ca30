# The status named running satellites as a lost cell's voters

**Found by** a model tester on real processes. With all three voters down, `zimra status` listed the scheduled voters as unreachable, and these changed at every handoff.

**Cause.** Without a replica, the status took the schedule for the membership. An outdated replica, such as one of a voter that had missed its replacement, misled it in the same way,
and so did the fixed satellites of a directory shard.

**Options.** Recording the voters in the directory would add a write to every handoff. Searching the schedule backward for three silent owners names the wrong ones in a fleet with vacant slots.
Tombstones already hold the voters that replaced a replica.

**Fix.** For groups without a holder, the status asks all satellites for their tombstones, and takes the newest if it is ahead of every replica. Without any, it lists all silent satellites for a cell.

**Limit.** The replacement of a voter that was down leaves no reachable tombstone. The status then names the voters before that change. Two of them are still right, and either names the third once it runs.

**Tests.** `lost_voters` on real processes.
