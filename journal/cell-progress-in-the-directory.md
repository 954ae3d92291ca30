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
A recovery election takes one round trip to the directory, 2.7 s if the shard has no holder, and 5.7 s if no copy runs. Sends, posts and feed loads are unchanged.

## Options

Except where noted, the others were rejected by reasoning.

| Option | Result |
|---|---|
| The entry above | Chosen |
| Only the account index, read before a lease's first sign-up | Leaves sequence numbers, and two live histories both pass a read. |
| Each lease on the 16 arbiters | Every satellite would keep connections to all of them, and each would sync 110 records a second. |
| Only the winners of recovery elections on the arbiters | Passes the tester's script, whose backup is cold, but not a snapshot of a running satellite. |
| The directory allocates each index | Needs placeholders for failed sign-ups in the dense tables, and hides the rollback, so writes are lost in silence. |
| The election waits for the shard's holder | After a restart of the cluster, one dead directory voter would stop the sessions of all cells of its shard. The election asks the shard's copies instead. |
| The election waits for at least one copy | Built first. A cell whose voters restarted while its shard's three were down never served, although sessions must not depend on the directory. It now continues after 5 s, unless an earlier answer has shown a loss. The claims below keep account ids unique then too. |
| A rolled-back cell skips its numbers instead of waiting | The newer voters may only be down, and would be overwritten. |

## What no design detects

Roll back every disk that has a message or post, to a time after the last record. Compare that with a power loss at the time of the backup. All disks are equal, so the cell
serves in both or in neither, and it must serve after a power loss. A record of each write before its acknowledgement would be a third synchronous copy
([two-old-disks.md](bugs/two-old-disks.md)). Each sign-up and each lease is a record, so this never gives out an account id again, and the backup must be less than one lease old.

## Counts do not identify accounts

The first design compared only counts. In the simulator, a history committed an account and lost the directory before the record, then had 12 failovers. Old disks issued that index to a second account.
The first disks returned with the higher lease number, and their count passed. The holder finished the first sign-up, so one id had two handles. Even before that, the second account's handle
and the first one's password opened a session with that id, which other cells take for the second account.

So each sign-up now claims its index in the cell's shard, with a hash of its random salt, and the first claim wins. The handle's claim, the holder's completion of a sign-up, and a sign-in to an
unfinished account all wait for it. A holder that loses the claim deletes the account and skips a range of numbers.

| Option | Result |
|---|---|
| A write-once claim for each index | Chosen. It needs no assumption about lease numbers. It costs one directory entry and commit for each sign-up, in parallel with the progress, so no round trip. |
| The progress names its last account | Constant size, but a deletion erases everything that identifies an account, so the cell would need a new table. |
| A lease deletes the unrecorded accounts of earlier ones | Needs a second commit in the cell for each sign-up, and fails for two histories with one lease number. |

**Tests.** `zimra-sim/src/tests/rollbacks.rs`. Every simulation also checks that an account id has one handle.
