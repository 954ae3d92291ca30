# The independent check of release 0.6.0

A model that wrote none of Zimra's code listed the promises of the requirements and the manual, and wrote its own recorder and checker for them. Those use only the HTTP API
and the `zimra` command, share no code with the project's checkers, and are not in the repository. The check found two bugs, which are fixed. On the final commit, 45cb8982, it found no violation.

## The record

All runs use the `dev` profile and Cargo's `dev` build, on one 32-core machine that also ran builds and tests. Hosts are loopback addresses.

Eight accounts in four cities have three devices each, which send 40% of their requests through a random city's terminal. Each write is retried with its key until it has a result.
A fifth also have a concurrent duplicate, and some are repeated much later. Event streams resume at another terminal every 20 s. Two further threads create accounts, and take them through a fixed sequence of safety features.
Records move to the archive after 5 s. After the load, the whole cluster loses power, and everything is read back.

| Commit | Hosts | Load, s | Requests | Writes | Faults | Leases with sends | Slowest write, s | Load average | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **45cb8982** | 3 | 335 | 54,180 | 25,360 | 39 | 183 | 1.82 | 17-88 | 0 |
| 847837f0, with `displacements` and a post cache of 1 MiB | 4 | 245 | 38,519 | 18,122 | 30 | 130 | 1.82 | 23-42 | 0 |
| 847837f0 | 1 | 208 | 34,080 | 15,902 | 21 | 99 | 1.81 | 24-42 | 0 |
| 847837f0 | 3 | 126 | 20,028 | 9,355 | 16 | 74 | 1.83 | 60-131 | Only finding 3 |

Requests count every attempt. The slowest write is that of sends, posts, likes, positions and profile changes. In the final run, 120 attempts got a retry signal, and none got 500 or no answer.

Faults come one at a time, each after `zimra status` is healthy again. The final run also took two backups.

| Target | Faults of the final run |
|---|---|
| An owner or successor, within 0.6 s of a handoff | 26: kill, pause, power loss, cutoff in either or both directions, an empty, old, damaged, slow or full disk, and a clock step of -3 s |
| A host | 10: kill, pause, power loss, cutoff |
| The whole cluster | 3 power losses, the last after the load |

To prove the checker, 22 copies of the final record each got one change, such as a lost record, a second holder or a lower version of counts. It reported the expected violation for all 22.

## Promises and their checks

| Promise | Check |
|---|---|
| P1: an acknowledged write is on two satellites, and survives | Each receipt names two. Every acknowledged record, post, deletion, like and report is there at the end, and every file has its hash. |
| P2: one order, without gap or duplicate | All members' final histories are equal, and numbered from 1. Every reply, page and event agrees with them, and each record has an acknowledged write. |
| A repeat returns the first result | One number or id for each key. Other content gets 409, and a refused key stays refused after the block ends. |
| P3: own writes, and no read goes backward | No read is behind a write or read of that account that ended before it began. This covers pages, rows, read and peer positions, feeds, deletions, bios and notification numbers. |
| P4: one holder for each lease number | In receipts, each number has one holder, and no later write has a lower number. |
| P5: writes within 2 s | Every attempt, other than files and requests with a password |
| P5: feeds and events within 10 s | Every feed page has the live posts that are 10 to 25 s old, and every event is on time. The whole cluster's outages are exempt. |
| P6, and repair without an operator | The checks above hold across the disk faults, and the cluster is healthy after each. |
| Streams and `since` miss nothing | Each stream has every record once, in order. Each live post arrives once by `since`. |
| Unread counts | They equal the final history's. |
| Counts never go backward, and become exact | No account sees a lower `version`, in parents and originals too. A version has one set of values, and the final values equal the record's. |
| One notification for each cause | Checked for replies |
| Revocation, recovery codes, blocks, invitations, removal, suspension, account deletion, unique handles, search | 9,161 attempts of the fixed sequence, each with its expected status, and where it applies a text that must be present or absent |
| `Request-Id` | Every reply has one, and none repeats. |

## Directed tests

These passed on 45cb8982, unless a row names another commit.

| Subject | Cases |
|---|---|
| Backup | A host is killed and returns, is killed for good, or is paused during the download; a drain; a retired satellite; data of 0.5.0. Each restore has the same messages, posts, files and numbers. |
| Backup after disk faults (e4a714c6) | An empty, old, damaged or destroyed disk just before it; a newly admitted satellite |
| Restore | Four hosts with `--hosts`, each with only `manifest` and its directory; a partial upload resumes. An interrupted backup or restore, and a changed, shortened or extended file, are refused. |
| Counts | 750 posts with changing likes, 2,929 reads by six routes, and 32 faults of holders. None went backward, and all were current after 60 s. `reply_count` is exact after removals, deletions and a deleted account. |
| Additions while the account's cell is down | A willing, unwilling, suspended, deleted, blocking and removed account, and a promotion; the group's holder is killed meanwhile. |
| Blocks in a group | In both directions, no text, edit, reaction, description or title reaches pages, lists, streams, invitations or the export. Unread counts are right during and after the block. |
| Diagnosis | The slow-request log has no token, id or text. `zimra top` names the satellites that do not answer. |
| `displacements` | Switched on for existing data |
| `zimra recover --plane` | 200 cells, with writes in flight. Follows, followers, blocks, feeds and lists agree afterwards, and the old messages and follows remain. |
| Shared syncs | 12 power losses of the whole cluster under 48 senders, each with a follower's disk emptied too. All 53,085 acknowledged sends remain. |
| `tests/audit/run --duration 120` | 49,079 requests, 87,285 events and 27 faults, without a violation |

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | An unwilling, suspended or deleted account was added to a group while its cell was down, and that cell had another member. The refusal waited for the cell's backlog, which waited for the refusal. That cell's members never got the group's events again. | Fixed in e4a714c6, and retested |
| 2 | After `zimra recover --plane`, [notices for a few cells waited](bugs/notices-went-to-a-retired-plane.md) until their next handoff, 165 s in one run. Feeds, follower counts and a block were out of date meanwhile. The 10 s tenures of `dev` hid it. | Fixed in 18b86684, and retested in 7 runs |
| 3 | The acceptance of an invitation returns 200, but the manual said that every `POST` returns 201. | The manual is corrected. |
| 4 | `zimra fault power-loss --host` exits with 1 if no satellite is left to answer, although it has injected the fault. | Open; it concerns only emulation. The table of runs omits the two faults of the whole cluster whose command failed. |

## Changes to tests

| Commit | Compared with before |
|---|---|
| d3b1b874, 3c4476ca: power loss at 70% | Stricter: more seeds, and an expected failure hides no other class of violation |
| 14afc9ae, 82b36747: released data directories | As strict or stricter |
| 492f1a35: every load seed | Stricter, but its known issue now has no test |
| a21711e1, 0799206c: `outcome_unknown` with a revoked token | Each excuses one narrow case that the [guarantees](../docs/guarantees.md#scope) permit. The cause of the failure behind the second is inferred, not proved. |
| 183d0cee: backup | Excuses one documented case, a missing file of a post whose deletion was in flight |
| 20e487f4: upgrade audit | Looser, because 0.6.0 changes these answers: added fields are unchecked, and one stored block is checked instead of all |
| 19a9061b, 37278448, 0a5a1a7b: simulator | A stream leaves a paused satellite as the client does; an exemption covers one more kind of key; idle timers get 120 s instead of 30 s in seeds with pushes. |

## Not checked

- The `full` profile, several machines, overload, CPU shortage and slow links. The recorded load was about 160 requests a second.
- Overlapping faults, apart from those of the directed tests.
- That a backup under load has the causes of each of its writes, which `tests/audit/backup` checks. The restored backups were taken without concurrent writes.
- That a recovered plane keeps writes that were only just over 5 s old.
- Whether the test of shared syncs made any thread busy enough to delay one; no metric shows that.
- Rolling upgrades and restarts, `replace`, `mark-restored`, and recoveries other than a plane's.
- Pushes, takedowns, the operators' log, rate and size limits, TLS, the erasure of deleted text from disks, the web client and the Rust client.
