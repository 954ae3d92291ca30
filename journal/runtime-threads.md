# Threads of a satellite

## Problem

The busiest satellite serves 230,000 operations a second, and nine in ten serve nothing. On the test
machine a wake-up costs about 45 µs and an unbatched request 10 µs, so a hop
between threads costs more than answering a feed load.

## Options

| Option | Hops for a feed load | Why not |
|---|---|---|
| tokio tasks for sockets, channels to the cores | 2 | the hops cost more than the request |
| One core on one thread | 0 | cannot carry the busiest satellite |
| A core, an epoll loop and its own sockets per worker (chosen) | 0 | multiplies connections by the worker count |

Only the last was built. A TLS session is awkward to move between threads, so the connector names the
worker in four plaintext bytes, and the listener hands over the bare socket. The log has its own thread
so that a slow disk delays no read. Operators have one so that `zimra status` starts no worker.

Bulk frames share a connection with heartbeats, in 32 KiB fragments that urgent frames can pass. A
second connection would isolate them better under packet loss, but would double the connection count.

## What it costs

Idle, in a `dev` cluster without accounts, from `/proc` over 5 s (glibc's allocator):

| Satellite | Threads | Private memory | CPU, % of a core | Wake-ups a second |
|---|---|---|---|---|
| No replica (26) | 4 | 0.74 MB | 0.001 | 0.2 |
| Directory follower (4) | 5 | 1.0 MB | 0.19-0.23 | 25 |
| Directory holder (2) | 5 | 1.0 MB | 0.46 | 59 |

The roles of the last six are inferred from their numbers. Their heartbeats miss the 0.2% target.

`strace -c` on a busy satellite for 2 s counted 3,679 `epoll_wait`, 1,866 `recvfrom`, 1,848 `writev`,
1,601 `timerfd_settime`, 1,581 `futex`, 890 `pwrite64`, 889 `fdatasync` and 864 eventfd writes. No read
or write returned `EAGAIN`: a short read is taken to mean that the socket is empty. The whole run used
62 s of CPU for 541,000 worker wake-ups and 121,000 syncs, which is 94 µs per event, all work included.

## What I tried

Method: `scenarios/peak.toml --profile dev --scale 0.0003 --duration 15`, which is 720 operations and 490
handoffs a second. Other work kept the machine at a load average near 150, so five variants ran at the
same time, in three rounds. Compare only within a column and a table. Commit `0cb4b79` has the switches.

| Variant | Cores | Thousand wake-ups a second |
|---|---|---|
| As built | 3.00 / 3.39 / 2.68 | 24.1 / 28.9 / 17.7 |
| Ignore sockets until the next tick when a timer is due then (`X_PACE=1`) | 2.98 / 3.31 / 2.74 | 22.9 / 25.3 / 17.4 |

I expected pacing to be the largest gain. It is within the noise, presumably because a worker here wakes
only about 400 times a second, so there is seldom a second event in the same millisecond. It is untested
on a busy worker.

| Allocator (`LD_PRELOAD`) | Cores | Median satellite, MB | Busiest, MB |
|---|---|---|---|
| glibc | 2.31 / 2.67 / 2.51 | 16.8 / 16.7 / 19.1 | 64 / 66 / 59 |
| jemalloc, with a background thread | 2.26 / 2.69 / 2.56 | 20.0 / 19.2 / 22.1 | 61 / 62 / 63 |
| mimalloc 2.0 | 2.31 / 2.67 / 2.77 | 24.0 / 23.3 / 25.1 | 70 / 72 / 73 |

Five of these nine runs were so starved that writes went unanswered. At this load the allocator does not
change the CPU cost. The binary uses jemalloc for another reason: it returns freed memory while the
workers are idle.

## Wrong guesses

- **I assumed that the TLS libraries default to P-256 and X25519.** These versions choose P-384. Its
  arithmetic was about 40% of the satellites' CPU in a profile of the first `full` run, in which 127,000
  handshakes failed. The curves are now named in the code.
- **I expected about 150 satellites to talk to each other.** Ten minutes into that run, 5,542 of 6,336
  possible workers had started, and 713,000 connection ends had been opened. The likely cause is the
  archive: every busy worker calls holders all over the constellation, and worker `i` connects to worker
  `i`. Sending archive calls through one worker per satellite should divide both numbers by up to four.
  That is not tried.
