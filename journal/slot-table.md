# Retiring satellites: a slot table without consensus

## Problem

A fleet loses about a fifth of its satellites a year. In 0.5.0 a satellite that never returned kept `status` unhealthy for good, and several rules waited for it:
a recovery election needs every satellite of its membership, and both its witnesses and a recovered directory shard need all satellites but one. With 1% of the fleet dead, two or more
of 144 witnesses are dead 42% of the time. Nothing kept a lost disk from coming back years later either.

## Options

| Option | Why not, or why |
|---|---|
| A list in `cluster.toml`, like `host_generations` | Each of about 300 retirements a year would restart every host. |
| One more Raft group | It needs its own voters replaced, and it is unavailable in the very situations in which an operator retires something. |
| Retire by timeout | A plane that is cut off for an hour would ban the rest, and the rest would ban it. Timeouts only move data. |
| **Entries that only rise, spread by gossip** | Chosen. Two operators cannot conflict: a retirement and the admission after it are ordered by generation. |

`host_generations` stays in `cluster.toml` only as the way in which a new machine learns its own number. It is a separate field of each entry. With one number for both,
`replace` would have refilled retired slots, and a moved directory would have brought a retired disk back.

## A stale table is not harmless by itself

The first assumption was that a stale table only lacks retirements, and so only waits longer. It can also lack an admission. A voter that was down for a year then skips
slots whose new satellites are the group's current voters, and revives a superseded membership. So a witness counts only if its answer carries the digest of the candidate's table,
or if that table has no retired slot. The same holds for the satellites that a recovered directory shard asks. Gossip removes a difference within a second.
`stale_table_does_not_skip_the_new_satellites_that_have_the_group` elects a second holder without the comparison.

A retired voter counts as a grant from an empty disk, which is exactly what its slot would answer after an admission. No new safety argument is needed: a recovery already
tolerates one such disk. It makes `retire` the lossless way out when one voter restarts while another is lost for good, which needed `recover` before.
For the same reason `retire` demands two other copies: the retirement is the one lost disk of the fault model.

## Storage and gossip

- **Empty files as entries.** A checksummed file would need a lock among a host's 1,584 processes, one of which may be paused while it holds it. File names that are only added need
  no lock, no rename and no data block. The directory grows by two files for each replaced satellite.
- **One copy for each host**, not each satellite: the launcher must know of a retirement after that satellite's disk is gone.
- **No copy at the operator.** A new satellite deletes a disk of an older generation. An operator's newer table, sent into a cluster that was restored from a backup, would have deleted that backup's disks.
- **Deleting, not renaming,** the retired disk: no procedure can use it again, and it would keep deleted text for ever.
- **Pull on a differing digest**, not a push of each change: lost frames need no further mechanism, and equal tables cost nine bytes a handshake and no timer.

## Voters that gossip did not reach

Seed 877 of `--turnover` (1 of 1,300) left a cell without a holder for the whole 120 s. Two voters had restarted, both had missed the retirement of the third, and they exchanged frames
only with each other. The assumption that every satellite has some connection to an informed one was wrong for an idle cell.

| Option | Why not, or why |
|---|---|
| The command repeats until all have answered | A satellite may be down for longer than the operator waits. |
| Every satellite contacts a random one periodically | It adds handshakes and timers to an idle fleet. |
| A stalled election asks the arbiters | All 16 can have missed the change too, and their answers count as those of witnesses. |
| **A stalled election probes one random satellite every 2 s** | Chosen. A majority has the change, so each probe finds it with a probability of at least a half. |

Idle connections close after about 90 s, so a stalled worker keeps about 45 open. `restarted_voters_that_both_missed_the_retirement_of_the_third_elect_a_holder` fails without the probes.
Seed 877 passes with them, also if they begin only 60 s into its wait.

## Results

Debug builds on a shared 32-core machine.

| Run | Result |
|---|---|
| `turnover.toml` | All 32 satellites were destroyed within about a minute, with 7 or 8 slots vacant. P1-P5 were kept with no error, the longest write took 0.9 s, and no preloaded record was missing. |
| `turnover.toml`, seed 2, while 1,584 other processes started on the machine | Failed, with 922 errors and 2 late feed entries. The same seed passed without that load; the cause was not established further. |
| `--turnover` before shards and partitions healed | 23 of 24 seeds failed. |
| `--turnover` since | 400 of 400 seeds passed, with 28,240 other faults. One of 1,300 failed: seed 877, described above. |
| `retire` and `admit` on 1,584 idle satellites | 3 s and 2 s |

The simulator's first condition for the next destruction was the end-state check of the archive, and 13 of 400 seeds failed it with a *fourth* copy. A former holder drops its copy after
an audit, which may be ten minutes away. A surplus copy is no reason to wait, so the condition now reads only the holders; the end of each run still demands exactly three.
