# The send path

## Problem

The goal is twice the best peer's durable, replicated appends per server core-second. The first run
of `zimra-bench compare` put Zimra level with Valkey. In the first profile, searches of ordered maps
were over a fifth of all CPU time: each replica searched a header table twice, a table of all tail
records, and a B-tree of key hashes twice.

## Method

`zimra-bench compare --system zimra --operation send --batch 16 --runs 1 --duration 2`, release
builds, all versions in turn, three times. The machine had a load average of 37 to 100 from other
jobs, and unchanged code varied by a factor of 1.7 between rounds. Compare within a column, and
trust only differences that repeat. The guest has no instruction counter.

| Version | Round 1 | Round 2 | Round 3 | Own gain, median of the rounds |
|---|--:|--:|--:|---|
| Start, fe8a7fd | 34.4 us | 60.1 | 51.8 | |
| Tails as blocks, 88daae0 | 25.3 | 46.9 | 48.9 | 22% |
| Byte encoder and archive chunks, 8f1c60e and 334eabf | 37.0 | 40.1 | 32.9 | 15%, but -46% in one round: not resolved |
| Prefetch with loads, and linear search of a page, 2b7537a | 25.1 | 44.6 | 24.7 | 25%, but -11% in one round |
| Prefetch instruction, 2c9c3cb | 22.6 | 40.5 | 25.7 | 9% |
| A third of the checkpoints, b0a08da | 18.0 | 22.7 | 25.6 | 20% |

From start to end the cost fell by 1.9, 2.7 and 2.0 times. The binaries were built before rebasing,
so neighbours also differ by unrelated commits. **The goal is missed**; docs/performance.md has the
final ratios.

## What changed, and why

- **Tails as blocks.** A stream's newest records are encoded back to back in a block of about 4 KiB,
  which its header points to. The key index is gone: each block stores the highest key time so far, so
  a new UUIDv7 is proved new by one comparison, and a slightly old one by scanning a block or two. The
  cost is that any other key scans the hashes of its stream's whole tail, which only the archive
  bounds. I rejected a hash index because a handoff must rebuild it and its growth stalls a worker.
- **Archive chunks.** A message cost three holders two LSM entries each. Now up to 16 consecutive
  messages share an entry, and a batch's timely keys share one for each 4 s. The cost is a range scan
  for a single message. I expected the archive to dominate and wrote this before a profile showed it;
  its threads then measured 7%, in a run so short that archiving had barely begun. **Its gain under
  sustained load is not measured.**
- **Prefetching.** After the blocks, a third of the time was waiting for dependent loads: header, block,
  and two inboxes with their rows and logs, on each replica. Committed commands are now inspected 32 at
  a time, and each step of their chains is prefetched together.
- **Checkpoints.** A saturated cell wrote a checkpoint for every checkpoint's worth of log, and each
  made the next write to every inbox copy it. The log may now be three times as long, at the cost of
  disk space and replay time. A 2 s run holds one checkpoint or none, so 20% overstates the steady
  gain; the profile suggests under 10%. At peak rates a replica retires before it reaches either limit.

## What failed

- **Prefetching with ordinary loads**, to avoid `unsafe`. `perf annotate` showed the loads of a short
  loop still nearly serial. My explanation is that the dependent instructions fill the scheduler.
- **Huge pages** (`thp:always`): 37.3 to 34.7 us, and 26.8 to 28.8 us, one pair each. They halve a
  miss, but a first touch cost 4.6 times as much in this guest ([roofline.md](roofline.md)), and an idle
  satellite would round every arena up to 2 MiB.
- **Profiling without LTO**, to build faster. One-line functions were not inlined and filled the profile.
- **Shrinking the request's future** (about 3.6 KB) looked promising, but copying it was about 0.1% of
  the samples, so I left it.

## What is left

The profile is flat: inboxes and stream headers about 22%, `memmove` 11% (cold log entries), the log
thread 10%, the allocator about 6%. Untried: headers indexed directly by account, one search per
append instead of three, log entries that stay encoded from the frame to the disk, and fat LTO with
one code generation unit.

A send between cells costs about twice a local one, because it commits in both. Valkey has no
counterpart of that, nor of authentication, deduplication and inboxes.
