# Memory by part, and the lateness of threads

## Problem

The fleet took 28 GB for 800,000 accounts, and a [benchmark of one replica](replica-memory.md) explained only about half. Work on memory and overload needs figures from running satellites.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Each structure estimates its size | It misses libraries, tasks and spare capacity, and drifts as the code changes. |
| A header with the part on each allocation, or an arena for each part | Either changes the memory that it measures. |
| jemalloc's statistics | They give no parts. With them compiled in, jemalloc reported 3.7 MB of metadata for each busy process. |
| Sampling by address | Chosen. |

One address in each 16 KiB is a sample. Rust passes the size to both `alloc` and `dealloc`, so arithmetic alone tells whether an allocation contains one, and only then is a byte written:
the thread's current part. A status request asks the kernel which samples are resident. That matters because, for example, a cache segment reserves 256 KiB that a light worker never touches.
The resident samples of the heap's mappings that no allocation contains are the `allocator`. So the sum is measured apart from the kernel's total, and is no remainder.

A follower's log entries are slices of received frames, so those frames count as `logs`.

## Checks

| Check | Result |
|---|---|
| 64 MiB of allocations of 48 bytes to 16 MiB each | A test requires the part within 5 MiB, and 1 GiB that was never touched to count as under 8 MiB. |
| The kernel's anonymous memory, on 32 busy satellites | 761 MB, against 724 MB for all parts. The rest is 1.1 MB a process; a look at three processes' mappings found about 0.7 MB of stacks and relocations. |
| jemalloc's `stats.allocated`, at the same moments in a build with statistics | 662 MB, against 543 MB of sampled allocations, resident or not. jemalloc also counts padding and its threads' caches, which here belong to `allocator`. The ratio was 0.41-0.90 by satellite. I did not measure those two apart. |
| Three runs of the whole fleet | The named parts were 93.6% of the total each time, and 99.7% of what exceeds an empty cluster. |

## Results

docs/benchmarks.md has the table. The allocator is the largest part, 40-43%, and cell state has 37%. An empty cluster takes 3.6 GB and 0.23-0.35 cores.
The 9 GB that had been ascribed to idle processes is therefore mostly the cost of data.

## Cost

Operations per core-second were 2,951, 2,635 and 2,513 before, and 2,950, 2,683 and 2,804 after, in alternating runs whose generators and steal time also differed. So a cost of a few percent is not excluded by them.
Measuring the parts took 0.4 ms of a status request on a satellite of about 24 MB, and grows with the heap. The tags take 1 byte for each 16 KiB.

## Lateness

A turn's lateness is the age of its oldest due timer or pending mailbox. Input that waits in a socket has no timestamp, so a thread that runs only terminals or links shows its lateness only through its messages.
One confirmation request to each peer is timed at a time, so a slow period gives fewer samples than a fast one.

The count of context switches summed the living threads, and fell when one ended. It now comes from `getrusage`.
