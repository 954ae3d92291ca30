# Link emulation

## Problem

Each frame between satellites must take the delay of its current route, for 1,584 processes on one
machine. The emulator's CPU time counts against the product, and a timer wake-up costs about 45 µs.

## Where to delay

The sender held frames at first. The receiver holds them now; [peak-batching.md](peak-batching.md) says why.
The rest of this entry describes the first version.

| Option | Objection |
|---|---|
| `tc netem` | needs root, and a rule for each pair of satellites, updated as routes change |
| Relay through every satellite on the route | up to 47 hops, each a wake-up |
| The receiver holds the frame | every frame is its own write and its own wake-up on arrival |
| The sender holds the frame (chosen) | see the limits below |

Ground links are delayed in both directions in the client's process. The satellite only sets one timer
for the moment at which it sets. Routes are computed on demand, 64 times a tenure at most, so an idle
satellite computes none.

## Ticks

Frames are released on whole milliseconds of a clock that all processes share, through an absolute
`timerfd`. Frames for one peer then share a write, and frames from several peers can share a wake-up.
The method is in [runtime-threads.md](runtime-threads.md); `X_TICK` in commit `0cb4b79` sets the length.

| Tick | Cores | Thousand wake-ups a second | In-plane handoff pause p50, ms |
|---|---|---|---|
| 0.05 ms | 3.31 / 3.84 / 2.85 | 27.9 / 33.8 / 18.5 | 4.0 / 3.7 / 6.0 |
| 1 ms (chosen) | 3.00 / 3.39 / 2.68 | 24.1 / 28.9 / 17.7 | 4.4 / 4.0 / 5.8 |
| 2 ms | 2.84 / 3.12 / 2.56 | 20.9 / 24.7 / 16.1 | 4.6 / 4.1 / 6.0 |

Millisecond ticks save 6-12% of all satellite CPU. Two milliseconds would save 4-8% more, but an
in-plane hop takes 3 ms, and an error of up to 2 ms on it is too coarse to measure handoffs with.

Rounding up would add half a tick to every frame. Rounding to the nearest tick looks fair but is not:
workers run just after a tick, so a hop of 3.0 ms would nearly always be rounded down, and flatter the
results. Each tick interval therefore has a pseudo-random threshold above which times round up. That
keeps frames in order, and a unit test bounds the mean error by 10 µs at five phases. For the same
reason, a delay starts when the turn ends, not when it began.

## Bandwidth

Throttling socket reads would let megabytes of checkpoint queue ahead of a heartbeat, which a router
with traffic classes would not do. So each direction has a virtual transmission clock per priority, and
a frame that would wait more than 2 s is dropped.

## Where it differs from a real network

| Difference | Effect on results |
|---|---|
| Opening a connection between satellites is not delayed; in orbit it takes three round trips. | Flatters the first call to a peer that was not announced, such as an archive holder. |
| Links are not shared between the satellites whose routes cross them. | Hides congestion. |
| Frames in flight vanish when their sender is killed, and wait when it is paused. | Harsher, but a frame never outlives its sender. |
| All traffic of a satellite shares the bandwidth of one link, not four. | Harsher. |
| A process that dies by itself keeps relaying; only an injected fault removes its router. | Flatters unplanned crashes. |
