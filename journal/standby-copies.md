# A copy of every cell outside its plane

**Problem.** A cell's three voters are neighbours in one plane, so they share a launch and an orbit. A model tester destroyed them on real processes: `zimra recover` found no replica, the
archived posts were unreadable, and nobody could sign up there again. The budget for a cure was 10% of CPU time, 2.5 KB an account and no latency.

## Options

| Option | Result |
|---|---|
| A voter in another plane | Not built. A commit waits for it whenever the near follower is slow, and it moves at every plane change. |
| An ordinary learner | Not built. It gets heartbeats and a batch every 600 ms, and a fleet's CPU time follows wake-ups and syncs. |
| A replica that applies each batch | Built: commit e0aa069f. It shares everything but `standby/store.rs` with the next. |
| Log shipping: the copy stays encoded, and compacts itself | Chosen. |
| The same on disk only | Not built. The write-ahead log has no read path while it runs, and a segment that the copy of a dead cell pins could never be rewritten. This would remove the remaining memory. |
| A new checkpoint from the holder in place of compaction | Not built. It adds encoding to the busiest satellites, and a purge would depend on the holder. |

`peak.toml --profile dev --scale 0.0007 --duration 25 --set cluster.time_scale=0.125`, two clusters at once on 8 cores of a machine shared with builds. All runs kept P1-P5. They precede the batch window below.

| Pair | Design | Cores | Context switches an operation | Send p50; p99, ms | Memory, MB: all; state; logs | Log on disk, KB an account |
|---|---|--:|--:|--:|--:|--:|
| 1 | None | 2.71 | 8.7 | 39.9; 570 | 914; 358; 97 | 6.0 |
| | Shipping | 2.89 | 9.3 | 39.9; 531 | 1,018; 362; 172 | 8.0 |
| 2 | None | 2.43 | 9.4 | 32.1; 110 | 901; 355; 102 | 6.0 |
| | Shipping | 2.74 | 10.2 | 31.9; 283 | 1,048; 361; 189 | 8.1 |
| 3 | None | 2.33 | 8.5 | 35.8; 204 | 907; 359; 105 | 6.0 |
| | Replica | 2.54 | 9.2 | 34.3; 206 | 1,090; 491; 113 | 8.1 |
| 4 | Shipping | 2.46 | 9.0 | 34.1; 123 | 1,030; 360; 171 | 8.1 |
| | Replica | 2.51 | 9.1 | 33.8; 129 | 1,119; 488; 131 | 8.1 |

Shipping costs 7% and 13% more CPU time, and the replica 9%; side by side they are within 2%. Shipping takes 3.7 and 5.2 KB an account and the replica 6.5, which decided it.
**So these runs miss the memory budget, and one misses that of CPU time.** They have only 28,000 accounts in the peak's thousands of cells, so the cost of a cell weighs far more than in a fleet,
where a checkpoint has 1.4 KB an account and the entries add at most half. That is an estimate: the fleet has not been measured. The median latency is unchanged, and the p99 is too noisy here to tell.

## Design

- **No replicated state.** The candidates are a function of the cell and the time. A new holder sends from the start of its log, which its predecessor kept for the standby, and the receipt says whether that fitted.
- **Few wake-ups.** 343 cells share a standby, and their batches share a time, which is rounded to a heartbeat. The 3 s leave room for one failover within the 5 s.
- **Deletion needs evidence.** A former standby asks the candidates, not the holder. A call to the holder would start a search of the fleet for each cell of a lost plane.
- **`--plane` retires first.** A holder tries one silent owner in 0.7 s, and a plane has 72. Retirement also replaces archive holders and directory voters at once.

## What the tests found

- Batches of up to 4 MiB caused an election on a simulated link of 10 Mbit/s, where heartbeats share their queue. A window that follows the receipts alone did not end that, because the
  standby's own path looked fast. It now also shrinks while the voters' heartbeats queue. Over 16 link rates there was then no election, against one without a standby.
- A recovered directory shard ignored the copies, so a sign-up could create a new cell beside a restorable one. A copy now counts in the registration.
- `--all` first stopped at once if no cell was listed as unavailable. A cell without replicas is listed only once its directory shard has failed over.
- After the loss of a plane, 17 of 60 seeds failed the comparison of the archive's stores. A lost batch leaves index entries and empty chunks on its holders, and a replacement never gets them.
  The check now omits those two kinds in recovered cells. The files of lost uploads are still checked, with a retention that lets their sweep run.
- A fixed seed found an older fault: a repeated upload got `outcome_unknown` if its file was deleted while it ran.
- Four tests that needed lost writes had to lose the standby too.

## On real processes

`dev`, five cities, 15 writers of posts, messages and sign-ups, on a machine shared with builds. The plane of Lagos' voters was destroyed. One run:

| | |
|---|--:|
| `zimra recover --plane` | 8.9 s |
| Healthy, from its start | 13.3 s |
| Acknowledged writes; lost; ids issued twice | 2,554; 30; 0 |
| Age of the oldest lost write | 2.37 s |
| Retry signals in the three cities outside the plane | 0 |

The same load on `full`, with 80,000 idle accounts in 11,759 cells, on a quiet 32-core machine. One run, before the batch window: the command recovered 479 cells in 20.6 s, and the cluster was healthy
30.5 s after its start. Of 3,831 writes, 25 were lost, the oldest 1.02 s old, and no id was issued twice. Two of the three other cities had no retry signal. Dhaka had six, and a write that took 4.1 s,
near the end of the command. That was not traced; the announcements are the suspect.

## What a second tester found

- **The copy lagged by up to 5.9 s without any fault**, in three and eight of 220 samples of `dev` with five cells, on a heavily loaded machine. A holder that got its lease by a transfer waited for the next shared time, to save a wake-up.
  But its predecessor rounds that time up to a heartbeat and may hand off in between, and a move of the copy changes the time. Either skipped a batch. Every lease now begins with one.
  Side by side, four clusters with the wait exceeded 5 s four times in 150 s, and four without it never did.
  A phase that survives the move would have cured only the second cause. The cost is one batch a handoff, and was not measured.
- **`--plane` also recovered the cells of other stopped planes.** A cell without a tombstone counted as waiting for every silent satellite, so it continued from its copy although its voters could return
  with every write. The copy now reports its voters, which count like a tombstone's, in `zimra status` too.
- **The manifest on one holder and the file on two** were faults of the check. The first is the emptied manifest of a lost batch. The second is an upload whose completion was lost, and which is open again until it expires.
  The check had skipped all index entries of a recovered cell. It now follows the manifests from the partition's version, and skips only what belongs to another batch and has no record.

These found nothing on real processes: a command that is killed seven times, a plane that starts again without knowing of its retirement, a loss just after the copy's move, a cell with 13,000 messages of 3.8 KB,
the erasure of deleted text on a standby that is cut off or restarted, and that of the old archive after `--create-empty`.

## Open

- **Announcements.** Each recovered cell still tells every other, so a plane of the full fleet sends about 12 million notices, which are now [paced](paced-announcements.md). One announcement for the set was not built.
  It needs a relay that answers for the notices: a cell would stall them while it is unavailable, and a task in memory needs a new command, because a cell's recovery count can change meanwhile.
- **The copy is a late witness.** It lags, so it cannot show the loss of a write just before two disks are rolled back, and a restore rolls it back too. It [does show older losses](bugs/old-disks-overwrote-the-standby.md).
- **The simulator's devices ignore retirement.** They pick a satellite of the lost plane in 19 of 20 attempts. That probably explains one run in about 100, in which a recovered cell got no write within 30 s.
