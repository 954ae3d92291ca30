# A restore without `mark-restored` reuses ids and sequence numbers (K15, open)

**Found by** reading the code, when the restore procedure was written ([restore.md](restore.md)).

**Symptom.** The cluster is healthy, a new account gets the id of a lost one, and an old position skips new messages.

## No fix exists inside the cluster

Stop a cluster whose conversation ends at message 5, and take a snapshot. Compare two histories:

1. The cluster stays stopped, and starts at time T.
2. It starts, stores messages 6 and 7, and stops. The snapshot is restored, and it starts at time T.

At T, every disk, file attribute, configuration and clock is the same in both. Terminals store nothing. So the cluster behaves alike in both.
In the first, it must keep the conversation's id valid and give the next messages the numbers 6, 7 and 8, because a restart changes no id and
leaves no gap. So it does that in the second too, and answers `after=7` with message 8 in both. The request is the same bytes, but in the second
history its sender has missed two messages. Telling them apart needs a fact from outside the backup, which is what `mark-restored` supplies.

## Partial remedies (reasoned, none built)

| Remedy | Why not |
|---|---|
| Record a file's inode and birth time, to recognize `cp -a` and `tar` | It misses snapshots. A directory that was moved to a new disk looks the same, and would lose every id or not start. |
| Raise the generation at each start of the whole cluster | A power cut would break every saved id and cursor. |
| Skip counters at each such start, as a forced recovery does | It leaves gaps in sequence numbers, and the counters last for 250 skips. A backup that is restored twice skips to the same numbers. |
| A random value in each new account's id | Every record that names an account would have to store it, and `after=` stays wrong. |

A step 3 that is missed on only some hosts, or undone later, is refused ([values-that-survived-a-restore.md](values-that-survived-a-restore.md)).

**Test.** `id_of_a_lost_account_names_nobody_after_a_restore_that_was_not_marked` is expected to fail.
