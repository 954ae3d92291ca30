# The replication core

## Problem

About 16,000 groups each replace a voter and move their lease every 80 s. A handoff may add 15 ms at
p99, and since every request authenticates with a read, that budget covers reads too. A node may come
back with a rolled-back disk that looks healthy. The earlier trial of raft-rs showed that it panics
when a replica returns empty, and the Raft crates do not expose the election rules that must change.

## Decisions

**A member is (satellite, random replica id), and a replica never reads its id from disk.** A restart
is then a permanent crash, which Raft already handles. Messages go to satellites and responses name
the replica, so ordinary and recovery elections are one procedure with two ways to win: a majority
with matching ids, or every satellite. No `voted_for` is stored; the term is enough.

**A transfer waits for no sync.** The design had one hop plus two syncs, and in plain Raft the successor
reads only after committing an entry, one more round trip. With the identity above, only a recovery
could reuse an unsynced term, so a booting replica skips one term instead. The transfer also carries the
commit index and a promise, so the successor reads on arrival. With simulated 3 ms links and 40 ms
syncs, the pause is 3 ms for proposals and reads. I did not build the other variant; by arithmetic it
would take 83 ms and 129 ms there. The price is that the old holder may not commit on acknowledgements
that arrive after it sent the transfer. The successor commits the old tail by counting copies, which is
safe because no term lies between, and tells the old holder at once: a write in flight took at most
8 ms, against the usual 6.5 ms (0.5 ms syncs).

**Learners are not in the log.** They affect no quorum, so a rotation costs three entries.

**Notices ride on heartbeats.** With heartbeats per pair, a follower that misses "I resigned" would be
kept waiting for ever by heartbeats meant for other groups. So commit, resignation and retirement
notices repeat until a heartbeat is answered. That also replaced the design's retransmission of the
transfer: after a lost one, a holder appears within 200 ms.

**Checkpoints are taken on demand from the live state.** The log in memory keeps only what some replica
still needs, and followers keep what the leader keeps, so staging continues across a transfer.

## Counterexamples

"Reasoning" means that I found it before the code ran. Rows 1 to 8 each have a named test. For rows 1,
3, 4, 5 and 6 I removed the rule again and saw that test fail.

| # | Rule as first stated | Counterexample | Fix | Found by |
|---|---|---|---|---|
| 1 | Fresh ids make tombstones unnecessary for safety | {A,B,C} becomes {A,B,D} while B is down. A is rolled back, and retired C looks like the one tolerated empty disk. A and B recover the old membership. | Durable tombstones vote, with their commit position | reasoning |
| 2 | Recovery hears from every satellite of the membership | The creator, rolled back to when it was the only voter, recovers an active cell empty. | A single voter never recovers | reasoning |
| 3 | Recovery takes the newest log | The removed voter alone has synced the entry that removes it. It refuses everyone and cannot stand. | A non-member compares its commit position | reasoning |
| 4 | Transfer votes need no sync | Both parties crash, and recovery reuses the lease number. | A booting replica skips a term | reasoning |
| 5 | A vote is identified by its term | A candidate restarts empty and runs in the same term. Delayed votes for its former self elect it, and its empty log becomes the newest. | Responses name the candidate's replica | random test |
| 6 | A leader never removes itself | An outgoing voter is elected under the joint membership and completes the change. | It reverts the change | random test |
| 7 | Any tombstone shows a good disk | Rollbacks at different times leave two tombstones from an earlier visit, which support a third rolled-back replica. One lease number had two holders. | A tombstone must not be older than its voter | reasoning, then a failing test |
| 8 | My first fix for 7 compared only terms | A voter that is cut off before it sees its promotion removes itself with an old term. One real bad disk then blocks recovery. | Ids carry their first commit index | random test, 1 in about 30,000 seeds |
| 9 | A peer's new incarnation ends the promise to it | A delayed frame of a dead process cancels the promise to the live one. | Promises are per incarnation and end only by timeout | reasoning |

Row 5 would have lost acknowledged writes, and I had missed it. The first 460 seeds and the one-fault
model check missed it too, so run the deeper settings after any change to elections.

Row 7 exceeds the fault model (three bad disks). The rolled-back replica now stays harmless, but nothing
tells it to remove itself until the group next visits one of those satellites.

## Wrong guesses about timing

- Both followers lose their leader in the same millisecond, so one yields to the other. Yielding only
  during the first attempt worked at 3 ms. At 150 ms the retries were shorter than the round trip, and
  there was no leader after 2.5 s. Now a replica that yields, votes or requests votes pauses for
  350-700 ms. Failover over 1,000 seeds, median and maximum: 716 and 723 ms at 3 ms; 776 and 807 ms at
  15 ms; 1.70 and 1.75 s at 150 ms, which misses the 1.5 s target.
- A successor counted as responsive until it had missed three heartbeats. On a real cluster, pausing it
  100 ms before a handoff stalled a send for 1,552 ms (one sample, loaded machine). Now one overdue
  response blocks the transfer, which narrows the exposed window from up to 300 ms to up to 160 ms.
  Inside that window the engine still needs about 0.7 s. I did not repeat the real measurement.
- The checkpoint pacer woke for every tiny part, which defeated coalescing: 5.07 frames per rotation with
  1,000 at once. Waking only after 1 ms of budget has accumulated gave 0.44.

## Cost

Three runs of the `measure_engine` example, with a load average of 35-40 on 32 cores. At a load of 57-230
the times were about twice these. The raft-rs figures come from the earlier trial, with another harness,
so the comparison is rough.

| | raft-rs | This engine |
|---|---|---|
| Memory per replica | 3.3 KB | 1.1 KB |
| CPU per rotation | 58 us | 45-51 us with 1,000 at once; 62-66 us alone |
| Traffic per rotation | 57 messages | 0.44 frames and 1,348 bytes with 1,000 at once; 164 frames alone |

The lone rotation includes 0.9 simulated seconds of heartbeats between all the pairs that recently shared
the group. I did not count the messages inside frames. So memory is clearly better, and CPU about equal.
A write costs 4.4-6.9 us over all three replicas. Its profile is flat, with no symbol above 8%, so I left it.

## Checks

Engines hold boxed iterators and cannot be cloned or hashed, so the stateright model does not enumerate
message orders. Its state is a list of faults, evaluated by deterministic replay, and it tries every
fault at every step of a handoff and of a recovery. One fault gave 1,877 executions; two gave 1,883,700,
in 17 CPU-minutes, all safe and convergent. 60,000 random seeds of 75 actions each passed. The four
deliberate defects were each caught within the first 56 seeds. These runs preceded the change to
responsiveness above; after it, 20,000 further seeds and the one-fault search passed.

Removing rules one by one also exposed a test that could not fail: the one for row 6, because the
convergence check did not compare the voters with the placement.
