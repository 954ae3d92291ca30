# A recovery from an inactive replica reused a new cell's range of ids

**Found by** the model that fixed [a related bug](recovered-cell-lost-entirely.md), by reading, and shown in the simulator.

**Symptom.** A cell that a recovered shard admits starts in the second range of ids. A forced recovery from a replica that lacked the cell's first command also continued there.

**Cause.** That command holds the number of skipped ranges, and the recovery counted only those of its own state.

**Fix.** Such a recovery already claims the cell in the directory. It now counts the ranges in the directory's reply too.

**Test.** `recovery_from_an_inactive_replica_adds_to_the_ranges_of_a_recovered_shard` failed without the fix.
