# A copy of every cell outside its plane

**Problem.** A cell's three voters are neighbours in one plane, so they share a launch and an orbit. A model tester destroyed them on real processes: `zimra recover` found no replica, the
archived posts were unreadable, and nobody could sign up there again. The budget for a cure was 10% of CPU time, 2.5 KB an account and no latency.

## Options

| Option | Result |
|---|---|
| A voter in another plane | Not built. A commit waits for it whenever the near follower is slow, and it moves at every plane change. |
| An ordinary learner | Not built. It gets heartbeats and a batch every 600 ms, and a fleet's CPU time follows wake-ups and syncs. |
| A replica that applies each batch | Built: VARIANT. It shares everything but `standby/store.rs` with the next. |
| Log shipping: the copy stays encoded, and compacts itself | Chosen. |
| The same on disk only | Not built. The write-ahead log has no read path while it runs, and a segment that the copy of a dead cell pins could never be rewritten. This would remove the remaining memory. |
| A new checkpoint from the holder in place of compaction | Not built. It adds encoding to the busiest satellites, and a purge would depend on the holder. |

MEASUREMENTS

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

## Open

- **Announcements.** Each recovered cell still tells every other, so a plane of the full fleet sends about 12 million notices. One announcement for the set was not built.
- **The copy is no witness.** It lags, so it cannot show the loss of a write just before two disks are rolled back, and a restore rolls it back too. It could show older losses, for one more distant call in every recovery election.
  Until then, a cell that continues from such disks overwrites the copy.
