# What no design can keep unique

After [the progress entry](cell-progress-in-the-directory.md), four cases could still give out an id, a number or a handle twice. The first three have an expected failure that asserts the
promise, and the fourth is [closed](bugs/handle-had-two-owners.md) at a cost. Each argument shows two runs that the deciding satellites cannot tell apart, of which the first must succeed. In all four, no running copy of the directory knows what was lost.
While a shard continues from a current copy, it assigns each account index to one sign-up, so no account can read another's data. A current copy that is down does not help a shard that
continues without it, after a forced recovery or from old disks. In no case does a lost account's token open a new one: its secret depends on the random salt of its password.

For account ids, case 1 is a choice of key size and not an impossibility; see there.

## 1. Every disk is rolled back (`unmarked_restore`)

Run 1: the cluster stops after message 5, and starts at time T. Run 2: it stops, a snapshot is taken, it stores messages 6 and 7, the snapshot is restored, and it starts at T.
All disks, files and clocks are equal at T, and terminals store nothing. So both runs give the next message the same number.

| The next number is | What breaks |
|---|---|
| 6 (chosen) | Run 2 issues it again, unless the operator runs `mark-restored`. |
| Higher, or random | Run 1 has a gap after every power loss of the cluster, against P2. |
| None until an operator confirms | A cluster no longer recovers by itself after a power loss. |
| Decided by a record outside the backup | A backup is for the loss of the whole cluster, so no such record need exist. `mark-restored` is that record, supplied by the operator. |
| Decided by the cursors and tokens that clients bring back | In run 2, the device that saw message 7 may be offline until after the next send. The cluster could only learn of the loss later, and a token does not prove it: an unknown session looks like a forged one. |

An account id has no order to keep, so the argument is weaker there: it excludes only designs that keep the released keys. An index cannot follow the time, because clocks may be wrong and both runs
may show the same one. So it must be random, and two runs with *n* sign-ups each then share an index with a probability of about *n*² / 2²⁸, which is 1 in 270 at 1,000.
Random keys of 64 bits or more would make that negligible. They change every stored type and the archive's partitions, and a direct conversation's id, which holds two keys, would outgrow its 16 bytes.
A random skip of indexes after each cold start is cheaper, but 28 bits must last for all of them: skips of up to 4,096 allow about 130,000, and still repeat an id after 1 in 20 restores with 100 sign-ups in each run.
Neither was built. The restored cluster stores nothing about the lost account, so the new one reads only what somebody later sends to a saved id.

## 2. The lost voters start first (`all_hosts_but_one_that_were_lost`)

Run 1: the cluster stops, and a set S of satellites starts. Run 2: S is lost, the others recover the cell and acknowledge a write, they stop, and S starts. S has the same disks and messages in both.
It can serve in run 1 and wait in run 2 only if every set that may serve meets every set that may recover. [The choices](bugs/lost-voters-that-start-first.md#what-stays-open-and-why-no-fix-exists) are to forbid a recovery on
the only surviving host, or to let one dead host stop a restarted cluster. `zimra retire` changes nothing, because no member of S hears of it.

The progress entry narrows S: it must have the quorum of arbiters, all voters, and no copy of the directory shard that has recorded the recovered cell. Once its holder reaches a shard that has, it resigns at its next lease or sign-up.

## 3. A recovery reaches nothing of the previous one (`reaches_no_satellite`)

Run 1: the cell is recovered once, from replica B. Run 2: it was first recovered from A, and every satellite and operator directory that knew of it is lost, the directory's copies included. The recovery from B has the same inputs in both.

| It continues at | What breaks |
|---|---|
| 1,000,000,001 (chosen) | Run 2 issues the first recovery's numbers again. |
| A range by time or chance | Post numbers and account indexes have room for 250 ranges, so two recoveries share one with a probability of at least 1 in 250. The promised round number is lost too. |
| It refuses until a majority answers | The only surviving host can never be recovered, which loses all data instead of some. |

A cell that 0.4.0 recovered now records its count with its first lease after the upgrade. Only the loss of that entry together with the cell leaves no record.

## 4. A handle is lost with its cell (`handle_in_an_unreachable`)

Stop host 3 of three. In run 1, hosts 1 and 2 do nothing; in run 2, they create a cell with the handle `ada`. Both are lost, and host 3 is recovered. Its disk and inputs are the same, and that holds for every handle.

| A sign-up as `ada` | What breaks |
|---|---|
| Succeeds (up to 0.6.0) | Run 2 gives the handle a second owner. That is a new account, with its own id and none of the first one's data. |
| Waits until the lost satellites return or are retired (chosen) | Nobody signs up after `zimra recover` has reported success, although that command is the operator's statement that they are lost. After a retirement the handle is given out, but its first owner can no longer return. |
| Is confirmed by a third host before the first sign-up is acknowledged | No sign-up succeeds while one of three hosts is down. |
