# The CPU cost of a generator

## Problem

Scale 0.1 is 250,000 requests a second, from generators that share 32 cores with the satellites. The goal was
20 us a request, against 65-72 in version 0.1.0. **It was not reached: a request now costs 56-58 us.**

All figures are from a 32-core virtual machine whose other cores were saturated by builds. Unless stated, the
load is the peak's mix on the `dev` profile: 7,500 sessions on about 750 connections, 6,000 operations a second
from one generator. Every account is online, so there are more events per operation than at the peak.

## The floor is not 10 us

A write and a read cost 10 us on a busy connection. A generator sleeps until the next millisecond, and then
touches other connections. A C program that repeats one chain of 300 dependent loads shows what that does:

| Median time of a load | First pass | Repeated at once | After sleeping 3 ms | After spinning 3 ms |
|---|--:|--:|--:|--:|
| ns | 301 | 8 | 285 | 184 |

Almost nothing stays in the cache over a sleep, presumably because the host runs other threads on the core. A
request has four steps, milliseconds apart: its start, the write, the read and the delivery. Each begins with
cold data and cold code. A C client without TLS or any logic, with the same connections, rate and tick, costs
20.0-22.0 us a request (three runs), which is the whole goal.

## Changes

| Change | us an operation | Method |
|---|---|---|
| Samples are buffered. `postcard::to_io` flushes, so each was a system call. | 79 to 76 | one run each, 16,000 a second from two generators |
| One task for each client: no writer task, no channels, no idle buffers, unbuffered rustls. With it, `LocalRuntime` instead of `LocalSet`, and event streams as their own tasks. | 91, 82 to 75, 74 | two pairs, side by side on the same cores, 8,000 a second |
| Each turn prefetches the client's state. | 64, 62 to 60, 55 | two pairs, side by side |
| All, against version 0.1.0 | 72, 72, 65 to 56, 56, 58 | alternately |

The parts of the second row were not measured separately. I had expected it to halve the cost, because it removes
two of seven task polls and most of the memory of a connection. I had assumed that a request's state stays
cached between its steps.

A frame now leaves the emulated link only when a timer has expired. Its timeout is half a millisecond early, to
offset the timer's rounding, so releasing it on any other wake-up would shorten the mean delay.

## What failed

**Fewer generators.** At 980 operations a second a generator costs 126 us each, and at 6,000 about 57. That is
80 us a tick plus 44 us an operation. So I allowed 3,000 terminals per generator instead of 1,000. The first run of
`peak.toml` at scale 0.005 collapsed: two generators that got 60% of a core each fell 2-3 s behind, their clients
took that for failed satellites, and the failovers kept them behind. The limit is 1,000 again. The profile of
that run showed two other things:

- Every generator started more than 2 s late, and then connected all overdue terminals at once. Each of 16,000
  places allocated 10 MB to search for its neighbouring cells, although most need none.
- Trigonometry was a tenth or more of a failing generator's time. Listing the visible satellites computed the
  position of all 1,584; it now skips planes that are out of view. The gain was not measured.

## What is left

With only 16 connections an operation still costs 39 us. The profile is then flat: the kernel 38%, allocation and
copies 12%, tokio's tasks, timers and channels 17%, and no function in user space above 4%. I did not build these:

| Option | Estimated gain | Why not |
|---|---|---|
| One reactor for all clients, which prefetches across them | 5-8 us | It replaces tokio's timers and readiness in a library for applications, and puts them all on one thread. |
| No task for each action or session | 5 us | The scenarios' logic would become hand-written state machines. |
| A tick of 2 ms | 7 us | It adds to every measured latency. |
