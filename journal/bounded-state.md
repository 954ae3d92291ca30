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

That still missed the 15 MB target. A satellite that has held nothing takes 1.5 MB.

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

## What grew

A temporary patch logged the size of every section of every checkpoint, in the soak scenario at scale 0.0002.
These are bytes per account, from one run of each version on a saturated machine:

| Minutes | 5-10 | 10-15 | 15-20 | 25-30 | 35-40 |
|---|---|---|---|---|---|
| Inboxes, version 0.1.0 | 456 | 764 | 1,084 | 1,255 | 1,163 |
| Inboxes, with the log archived | 199 | 228 | 235 | | |
| Stream headers and tails | 1,596 | 1,588 | 1,576 | 1,481 | 1,533 |
| Feeds | 467 | 475 | 479 | 491 | 493 |
| Accounts | 60 | 63 | 66 | 72 | 77 |

It was the change log, whose size followed each account's event rate. Its old entries now move to the archive
(inbox-and-events.md). At five times the write rates, inboxes stayed between 247 and 258 bytes from the equivalent
of minute 25 to the hour. Accounts still gain 0.6 bytes a minute, because they remember the keys of their follows
for 24 hours.

The scenario has no replies, so it could not show a real leak: every post with replies kept a stream header in
its cell. All but an author's newest 16 now become records of an archived stream, keyed by the post's number. The
archive's key index finds them again, and the existing watermark tells which posts need the search. Asking the
holders for a list's last record would need no such record, but a lost entry would then look like a shorter list,
and the next reply would overwrite history.

## What a burst left behind

I had blamed the store. A heap profile after importing 1,400 messages into each conversation of 800 accounts
showed that satellites without an archive kept nearly as much. jemalloc's own statistics explained it: 13-15 MB of
*metadata* beside 4-7 MB in use. It keeps 128 bytes for every extent that ever existed, and a 4 KiB block of
records was a slab of its own. The largest process afterwards, which is both a former replica and an archive
holder, in MiB, one run each unless two are shown; the peaks varied from 200 to 380:

| Variant | Largest holder | Largest other satellite |
|---|---|---|
| Version 0.1.0 | 18.7 | 14.3 |
| Slabs of 16 pages from 1 KiB | 18.9 | 10.3 |
| Also slabs of 4 pages below that | 20.3 | 10.3 |
| 16 pages from 2 KiB, smaller memtables, cache and log buffer, and idle job threads that end | 15.4 | 10.0 |
| Also thread caches up to 8 instead of 16 KiB | 15.9 | **31.5** |
| Final: 8 pages, fewer cached blocks, and no huge pages while idle | 12.4, 12.3 | below 10 |

The 31.5 was not the caches. `smaps` showed 14 MiB of huge pages in an idle process: the kernel's `khugepaged`
refills every former huge page in which one small page is still used. A satellite now disables huge pages for
itself once no arena is large.

fjall frees a flushed memtable only when the next one is full, so flushing when idle would have gained nothing.
Smaller memtables mean more compactions, which smaller tables offset in bytes written (2.0-2.2 GB before, 1.9-2.2
after) but not in CPU time (3.7-3.8 s before, 4.2-4.9 after). The profile also showed that the cache of records
for live delivery never expired; it now does after a minute.

## The second hour

With these changes, handoffs were 28% smaller at the end of the hour and memory 29% lower (docs/performance.md).
**The same criterion still failed, at 6.3%.** The smaller runs had not predicted that.

The rise begins at minute 35, peaks by 50 and then falls, which a leak would not do. From minute 10, handoff bytes
follow the offered request rate, with a correlation of 0.93 over ten intervals. The last third had 31 more requests
a second than the second. Reads have a fixed rate, so those are writes, about 10% more: each session draws an account,
a tenth of the accounts do 80% of the writing, and 2,100 sessions are too few to average that out. Tails are
about 1,500 of the bytes, so 10% more writes would explain about 150 bytes, and the measured rise is 154.

That was an explanation, not a proof: the run logged no section sizes, and accounts and feeds do grow by an estimated
1% in twenty minutes.

## The third hour: a constant write rate

The scenario was wrong: its noise was larger than the leak that it was meant to find, in either direction. Three
replacements would make the rate constant:

| Option | Verdict |
|---|---|
| Sessions that never end | Hides a leak for each session or stream |
| Accounts that all write equally | Hides quiet accounts that fill a structure slowly, which was the first hour's fault |
| A session is replaced by one whose account writes as much | Chosen: it keeps both, and the seed and the limits |

A model that had not written the change checked it. The prediction was a rise of about 1%, and the run measured 1.06%.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Second hour: requests a second | 1,748 | 1,738 | 1,736 | 1,750 | 1,780 | 1,768 |
| Its handoff bytes per account | 2,292 | 2,377 | 2,413 | 2,508 | 2,649 | 2,581 |
| Third hour: requests a second | 1,736 | 1,748 | 1,740 | 1,738 | 1,737 | 1,737 |
| Its handoff bytes per account | 2,259 | 2,405 | 2,443 | 2,470 | 2,481 | 2,485 |

The third hour had 3% fewer writes in all (1,097,484), and ran version 0.2.0, which is later than the second hour's build.
