# Three old disks gave a stranger a lost account

**Found by** a model tester of fleet operations, on real processes.

**Symptom.** A cell's voters were lost, and the operator restored the directories of its three voters at the last backup. The cell served, the cluster was healthy, a
new account got a lost one's id and read its private group, and two messages had one sequence number.

**Cause.** Only the satellites of later memberships knew that the backup was old. With those lost, the election saw three good disks.

## Design

The directory shard of a cell keeps one more entry for it: a commit position, the next account index and the recovery count (`directory/progress.rs`). It only rises.

| Who | Does | Closes |
|---|---|---|
| Each holder, 1 s into its lease | Raises it | |
| A sign-up | Needs its lease accepted before `CreateAccount`, and raises it before it claims the handle | |
| A recovery election | Needs a log that reaches the position | Old disks, for every kind of number |
| A forced recovery | Counts the recorded recoveries | A second recovery that reaches no arbiter of the first |
| A holder that lacks recorded accounts | Skips a range by itself | Account ids, if an election read a stale copy or a recovery reached none. Also the loss of over a million sign-ups. |
| A holder whose lease is below the recorded one | Resigns | Voters that a forced recovery gave up, once they reach the shard |

The check before `CreateAccount` matters. Without it, refused sign-ups would raise the cell's index until it passed the recorded one.

**Cost.** One call and one directory commit for each lease: about 110 a second for 16,000 cells. A sign-up takes one more round trip and commit, and the first of a lease two.
A recovery election takes one round trip to the directory, or 2.7 s if the shard has no holder. Sends, posts and feed loads are unchanged.

## Options

All but the first were rejected by reasoning.

| Option | Result |
|---|---|
| The entry above | Chosen |
| Only the account index, read before a lease's first sign-up | Leaves sequence numbers, and two live histories both pass a read. |
| Each lease on the 16 arbiters | Every satellite would keep connections to all of them, and each would sync 110 records a second. |
| Only the winners of recovery elections on the arbiters | Passes the tester's script, whose backup is cold, but not a snapshot of a running satellite. |
| The directory allocates each index | Needs placeholders for failed sign-ups in the dense tables, and hides the rollback, so writes are lost in silence. |
| The election waits for the shard's holder | After a restart of the cluster, one dead directory voter would stop the sessions of all cells of its shard. The election asks the shard's copies instead. |
| A rolled-back cell skips its numbers instead of waiting | The newer voters may only be down, and would be overwritten. |

## What no design detects

Roll back every disk that has a message or post, to a time after the last record. Compare that with a power loss at the time of the backup. All disks are equal, so the cell
serves in both or in neither, and it must serve after a power loss. A record of each write before its acknowledgement would be a third synchronous copy
([two-old-disks.md](two-old-disks.md)). Each sign-up and each lease is a record, so this never gives out an account id again, and the backup must be less than one lease old.

**Not closed, found by reasoning.** The shard compares counts, not accounts. Suppose that a history commits an account and loses its lease before the record, a second history from old disks
issues that index, and the first then returns with a higher lease number than the second's. Its count passes, and it finishes its sign-up. That needs all three voters rolled back and then brought
forward again, or two histories that serve in turn without a forced recovery between them, whose lease numbers cannot be overtaken.

**Tests.** `zimra-sim/src/tests/rollbacks.rs`. Every simulation also checks that an account id has one handle.
