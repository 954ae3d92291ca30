# A backup of a running cluster

## Problem

A backup needed every host stopped, because cells move between hosts and copies from different times can miss one. A restore needed `mark-restored`, which an operator could
forget. The target was a consistent copy with files, at most 10 ms more send p99, and a restore without such a step.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Copy each cell's standby or checkpoint at any time, and restore by forced recovery | It is no cut: a list can name a message that its conversation lacks. Reconciliation repairs follows and lists, but not counts. Every cell announces its recovery to every other, which broke P5 for one plane alone. Every conversation jumps by 10^9. |
| A marker in each group's log, triggered by a number on peer frames; export the checkpoint at the marker, and the archive up to its version | A third of the size. But it needs a new log entry, a checkpoint that survives handoffs and failovers, archive reads as of a version although erasures overwrite records, and an importer. Each is new code in the replication core. |
| Pause all logs, take snapshots, and resume | Consistent without any wire change, but every write waits for the slowest of 1,584 satellites, and for a timeout if one is paused. |
| File system snapshots at an agreed time | Safety would depend on clocks. |
| **A number on peer frames, and a snapshot of each disk when it first sees that number** | Chosen. It is as large as all disks, and not incremental. |

The last is Chandy and Lamport's cut without channel states, because frames may be lost anyway. Its result is what a power loss of all satellites could leave, and recovery from that
is already simulated and audited. So replication, the cell's state and the archive's protocol did not change at all, and handoffs need no thought: a transfer is a frame.

## The local instant

The thread of the links only publishes a pointer. Each store reads it before its next change, and links first:

| Store | At the instant | Who waits |
|---|---|---|
| Write-ahead log | Seals its segment, and links all segments | One batch, for the sync of the snapshot's directory and the creation of a segment |
| Archive | Under the journal's lock, links the journal, the list of tables and the tables | Archive writes. The store's exclusive lock would have made key lookups wait for a compaction. |
| Files | Links a file before its first change, and a background walk links the rest | Nobody but that change |

A file that is created later must stay out: after a restore, its name is given to another file. Each frame grows by 10 bytes during a backup, and by none otherwise.

## Faults

- A restarted satellite could carry an effect from after the cut to one that has not taken its snapshot yet. So the snapshot's directory, whose name has the number, is synced before any later
  write. If that fails too, the changed process id makes the command start again.
- Snapshots are on disk, so a download continues after a restart. A random nonce tells a snapshot from the one that an emptied satellite takes for the same number.
- A missing snapshot is an empty disk, of which each group tolerates one. A first rule permitted one satellite or one host. That is wrong while another host is drained, and too strict for satellites
  whose copies were rebuilt long ago. The command checks each group and archive shard in the status before and after the cut instead.
- Links keep replaced tables, so a long backup could fill a disk and stop writes. The satellite gives up its snapshot first.

## One generation for all hosts

| Option | Flaw |
|---|---|
| Derive it from the backup | A second restore repeats it |
| One command writes all hosts' directories, to be copied | They can be copied twice, and a copy is what `up` refuses |
| `--generation N` on the other hosts | A script or the shell's history repeats it |
| **The others ask the running first host** | The first version accepted a second restore that skipped that host. It now registers each host once. |

## Results

- `cut_is_consistent_although_the_satellites_are_asked_one_after_the_other` spreads the operator's requests over 10 s, while three cells write in a causal chain. With the number removed from
  the frames, its restored cluster was still unhealthy after 120 s (one run).
- `tests/audit/backup` took 17 backups in two runs, each with a random fault, under 52,000 requests. Six lacked one satellite. Neither the restored clusters nor the running ones had a violation.
- The test of a full disk first failed, because its fault came after that satellite's download. The fault tests now pause the command until the fault has had its effect.
- One restore listed a post whose file was unreadable. A deletion commits that of the files first, so a cut, like a failover, can fall between its two commits. That run's status code was not kept; the case recurred in 1 of 24 later runs, as a 404 of the post being deleted. The test now permits only that.
- Each backup seals a segment, whose 128 KiB of preallocated zeros later backups copy too: nine in a row grew from 12.8 to 44.0 MiB on 32 lightly loaded satellites. They go with their segments.

## The latency target is missed

One run each on a quiet 32-core machine, of `peak.toml` at scale 0.01 through city gateways, for 45 s. `scripts/run-with-backups` took backups without a pause, at 200 MiB/s, of 4,748 and 5,107 MiB.

| | Without | With backups |
|---|--:|--:|
| Local send: median, p99, maximum, ms | 23.7, 47.9, 309 | 24.8, 136, 394 |
| Feed load, p99, ms | 26.3 | 42 |
| Satellites' cores | 12.4 | 13.1 |

P1-P5 held in both. The cause was not measured. The median barely moved, which suggests the cuts more than the download: 1,584 satellites share one file system, and all link their files and answer
a full status at the moment at which each busy log syncs a directory and a new segment. A cluster of many hosts was not measured. Untried remedies, cheapest first:

1. Spread the background linking over some seconds, which the stores' copy-on-write permits, and ask for the second status afterwards.
2. Create and sync the snapshot's directory in a paced round before the cut. A satellite that restarts in between would count as cut.
3. Record the log's length instead of sealing its segment. With the second remedy, the log's thread then makes no extra sync.
