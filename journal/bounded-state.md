# Bounded state: what still grew

## Problem

A cell is copied at every handoff, so only the archive may grow. Nothing had run for longer than five
minutes. Before the one-hour run, I read each structure's bound and asked how long it takes to reach it.

## Changes

**The inbox's change log** kept up to 16,384 entries for one to two hours, so it could not level off within
the run. It now keeps them for 10 to 20 minutes. This was found by reading; the old value was never run. The
price is an earlier `cursor_expired` for a device that missed more than 128 events.

**Freed memory** has to leave a satellite that is idle again. I chose jemalloc because its background thread
purges while the workers sleep. glibc and mimalloc were rejected by reasoning, not measured here. The test
imports 1.1 million messages into seven cells on the `dev` profile, which takes a satellite to 358 MB, lets
them move to the archive, and then reads the three largest processes. One run each:

| Variant | Private memory afterwards |
|---|---|
| glibc, the store alone (archive.md) | 80 MB |
| jemalloc, after 85 s | 19, 28, 28 MB |
| With 4 arenas and thread caches up to 2 KiB, after 85 s | 16, 24, 24 MB |
| With a 2 MiB memtable and block cache instead of 4, after 115 s | 16, 21, 22 MB |

**An archive holder still misses the 15 MB target.** A satellite that has held nothing takes 1.5 MB.

## The hour

`scenarios/soak.toml` at commit 2996105, which precedes the batching and the new tail format, on a machine at
a load average of 20 to 250. Every cell was handed off at least 359 times.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Memory of 32 satellites, MB | 532 | 676 | 711 | 722 | 737 | 737 |
| Logs, MB | 43 | 45 | 47 | 51 | 53 | 53 |
| Handoff bytes per account | 2,487 | 2,997 | 3,192 | 3,382 | 3,602 | 3,589 |
| Archive, MB | 142 | 388 | 563 | 692 | 904 | 1,088 |

**The run failed one of its own criteria**: handoff bytes in the last third exceeded the second by 9.4%, and
the limit is 5%. I had expected them to be level by minute 20, and they were only by minute 40. Twenty level
minutes are weak evidence. The suspects, not separated, are quiet accounts slowly filling the 128 log entries
that are kept at any age, and sequence numbers that need a second byte. The limit was left as it is.

After one holder was wiped and another rolled back by ten minutes, 1,635 batches were repaired, and all
1,130,990 writes and 24,489 preloaded records read back right, with no error.

Added after that commit, and not yet run for an hour: an account remembers its follow and profile changes for
24 hours.
