# One reactor for a generator

## Problem

A generator cost about 50 us an operation through city gateways, and the goal was 25. **It was not reached: it now costs 38-40 us.** This continues [generator-cost.md](generator-cost.md).

The profile of 0.5.0, with 450 gateways and 8,200 operations a second, was flat: the kernel 38%, tokio's tasks, timers and channels about 14%, and no function above 4%.

## Changes

| Change | Gain alone |
|---|---|
| One task runs all clients and arrivals, with two timer wheels. An action of one request has no task, channel or timer; its context is stored in the client's pending request. Acknowledged writes go to an array. | 56.5 to 49.1 us, in one pair side by side on a machine shared with builds |
| Posts are checked without copying their strings. The read window has two maps fewer. A client is prefetched without first touching it. | Not measured alone; about 6% of the profile |
| 15,000 sessions a generator instead of 10,000, so four processes instead of six share the cost of a tick | Not measured alone |

The client's dispatcher is unchanged, apart from the type that receives a result. Event streams, large requests and the final reads still use its public handle.
Old and new versions offered the same load: both had 1,502,201 samples and 612,882 acknowledged writes in every run.

## Results

Alternating runs on a quiet 32-core machine, in us an operation:

| Load | Before | After |
|---|---|---|
| `peak.toml` at scale 0.02 through gateways, as in docs/benchmarks.md | 48.9, 56.4, 58.3 | 37.7, 40.3, 38.5 |
| Its steal time, in cores | 0.1, 2.8, 2.1 | 0.5, 0.2, 0.1 |
| Its p99 of the generators' lag, in ms | 9.5, 8.0, 9.8 | 4.4, 4.3, 6.3 |
| `dev`, one generator, 10,000 sessions on 450 gateways | 38.7, 39.3, 50.5 | 34.6, 39.3, 43.2 |
| `dev`, one generator, 15,000 sessions on 270 gateways | 34.8, 35.0, 51.8 | 28.6, 31.6, 37.6 |

The last two old runs had far more steal time, so the first pair's 23% is the fair gain. The third old run broke a promise twice; its output was not kept. All other runs kept P1-P5.
On `dev`, the gateways have Zipf-distributed sizes, and the ranges overlap. The last row is meant to resemble the gateways of scale 0.1, which one machine cannot serve.

## Why not 25 us

I had expected the reactor to gain a third. But the cache misses of the tasks moved to whichever code first touches a session or a client. After it, the kernel had 43% of the
profile, which is about 16 us at the final cost: a write, a `setsockopt` and a read for most requests, and on loopback also the receiver's TCP work and wake-up. That leaves 9 us for
TLS, the client and the history, which take over 20. Only more sessions on each connection reduce the packets.

| Not built | Estimate | Why not |
|---|---|---|
| The whole ground delay on the uplink, which saves one of a request's four turns | 4-5% | It changes the emulation for every terminal. |
| No `TCP_QUICKACK` call before each write | 3% | The extra acknowledgements would cost the satellites. |
| Cores that only generators use | Unknown | The `dev` runs had idle cores, and gained little. |
