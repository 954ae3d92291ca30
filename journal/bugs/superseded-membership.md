# A superseded membership overwrote its cell (core-1, L1, K3, K24)

**Found by** a model tester of the core, on real processes. L1, K3 and K24 came from reading.

**Symptom.** A voter crashed, and the cell moved on. One retired voter restarted on an empty disk, and 15 s later the other on an old
one. When the first voter returned, the cell was rolled back: 235 of 418 acknowledged messages were gone.

**Cause.** A recovery election tolerates one satellite that has forgotten the entry that superseded the candidate's membership.
Nothing repairs a lost tombstone, so an emptied disk stayed that one satellite for ever, and any later bad disk was the second. The
revived group then adopted the live group's term, and the live replicas took the conflict for a forced recovery.

**Fix.**

- A recovery that relies on a bad disk, or on two voters of one host, first asks the other satellites (`replica/witnesses.rs`).
  That covers an evicted tombstone and a host restored alone (L1), and tells a rolled-back replica to remove itself (K24).
- A holder without a quorum's promises sends no checkpoint, so a frozen one cannot seed two emptied satellites (L1).
- A replica refuses a holder whose log has a later term at or before its commit index, unless the lead in terms shows a forced
  recovery. A forced recovery now raises the term by [over 10^13](recovery-from-before-a-recovery.md). A counter in the checkpoint header would have changed a stored type.
- A directory shard's replica on an empty disk counts as a bad disk, so two of them block the recovery (K3).

**Tests.** `zimra-replication/src/tests/superseded.rs`.

**Cost.** Such a recovery waits while two other satellites are unreachable or, on three or more hosts, satellites of two hosts.

**Limits.** Asking all 1,584 satellites would open connections between all pairs, so a candidate asks the 128 that the schedule makes
likeliest.

**Why the tests missed it (K5).** They allowed one bad disk in a run, or the next only while every satellite was running. The model check
now has a missed retirement after an emptied disk, and must expose the defect `RecoverWithoutWitnesses`. So must `zimra-sim --missed-retirement`, whose first seed does.
At 970f7a4, the search over two faults ran to its end: 2,701,783 executions, all safe and converging.
