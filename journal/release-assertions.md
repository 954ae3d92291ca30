# Invariants of replication in release builds

**Problem.** `zimra-replication` had no assertion outside its tests. A defect in a release build would have voted or acknowledged
wrongly, and only a later read would have shown it.

**Choice.** After each advance, a replica asserts that its term and commit position have not fallen, that its log contains the commit
position and the pending proposals, and that a leader has a state and ends its log in its own term. A commit asserts two synced copies.
Each takes constant time. A failure ends the process, and the replica restarts without a vote, which the fault model tolerates.

**Rejected.** Assertions about what a peer sent, such as that an entry's term is at most its sender's. One defective holder would then end
all of its followers, and with them every other group on those satellites.
