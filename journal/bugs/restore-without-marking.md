# A restore without `mark-restored` reuses ids and sequence numbers (K15; open for snapshots)

**Found by** reading the code, when the restore procedure was written ([restore.md](../restore.md)).

**Symptom.** The cluster is healthy, a new account gets the id of a lost one, and an old position skips new messages.

## Fix for copies

Every start replaces `satellites/last-start.json` with a file that names its own birth time (its inode, where the file system has none). `cp`, `tar` and
`rsync` cannot preserve that, even when they overwrite the file. A copy starts only if `restore_generation` was raised after the copying, or if two other hosts run and accept it.
One is not enough, because it may be a new machine. A generation from before the copying belongs to an earlier restore of the same backup.

Raising the generation automatically was rejected: a directory that was only moved would lose every id, and the hosts would have to agree on a value.

**Cost.** After moving a directory to another file system, the operator deletes the file, unless the other hosts run.

**Found later** by a model tester (core6-2, core6-3). A full disk prevented the start; a failed write of the file is now a warning (`host_starts_although_it_cannot_record_its_start`).
Two kinds of copy stay undetected, like a snapshot. A backup from 0.4.0 has no such file. And a copy that was made before an earlier restore's mark, and is put in place by `mv` while `--profile`
has that mark, counts as marked: `mv` changes only the directory's ctime, which copying `cluster.toml` into it changes too.

**Tests.** `copy_of_the_only_host_starts_only_if_it_is_marked_or_moved` and `copy_of_one_of_three_hosts_starts_only_beside_both_others` failed without the fix.

## No fix exists for snapshots

Stop a cluster whose conversation ends at message 5, and take a snapshot. Compare two histories:

1. The cluster stays stopped, and starts at time T.
2. It starts, stores messages 6 and 7, and stops. The snapshot is restored, and it starts at time T.

At T, every disk, file attribute, configuration and clock is the same in both. Terminals store nothing. So the cluster behaves alike in both.
In the first, it must keep the conversation's id valid and give the next messages the numbers 6, 7 and 8, because a restart changes no id and
leaves no gap. So it does that in the second too, and answers `after=7` with message 8 in both. The request is the same bytes, but in the second
history its sender has missed two messages. Telling them apart needs a fact from outside the backup, which is what `mark-restored` supplies.

The argument covers sequence numbers. It does not cover account ids, which could be random or depend on the time. That remedy is in the table below.

## Failed attempts for a backup of 0.4.0

| Built | Seen |
|---|---|
| A directory without `last-start.json` counts as a copy if its newest file was born after its last modification, as after `cp -a` or `tar` | The unmarked copy was refused. So was a directory that was only moved, and the first fixture of `data_directories_of_released_versions_read_back_and_accept_writes`. |
| The upgrade of a cell skips its numbers, as a forced recovery does | That test failed, because the position of the conversation list had changed. By reading, every upgrade would also expire the feed and event cursors, and make each conversation continue at 1,000,000,001. |

Neither can be refined, because the argument above applies here too. Copy a stopped directory of 0.4.0, which that version permitted as a move. The copy is the same whether
the original is then deleted or runs on. In the first history it must open with its cursors and consecutive numbers, so it does in the second.
Skipping only account indexes was not built: it leaves post ids and `after=` wrong, and gives the new accounts of every upgraded cell another archive partition.

## Other remedies (reasoned, none built)

| Remedy | Why not |
|---|---|
| Raise the generation at each start of the whole cluster | A power cut would break every saved id and cursor. |
| Skip counters at each such start, as a forced recovery does | It leaves gaps in sequence numbers, and the counters last for 250 skips. A backup that is restored twice skips to the same numbers. |
| A record of the last start outside the data directory | It detects only the rollback of a separate volume on the same machine, and the documented systemd unit can write to no other persistent directory. |
| A random value in each new account's id | Every record that names an account would have to store it, and `after=` stays wrong. |

A step 3 that is missed on only some hosts, or undone later, is refused ([values-that-survived-a-restore.md](values-that-survived-a-restore.md)).

**Test.** `id_of_a_lost_account_names_nobody_after_an_unmarked_restore_of_a_snapshot` and `..._of_a_backup_of_0_4_0` are expected to fail.
