# The load generator

## Problem

The generator must drive up to 3 million sessions from several processes that agree on one population, and
must not be what the latencies measure.

## Decisions

- **The population is a function, not a table.** Follows, texts and tokens come from a random stream per account.
  Conversations need all members to agree, which suggests a global index: about 2 GB per generator at scale 1
  (an estimate). Instead, each round shuffles a city or the world with a Feistel permutation and cuts the order
  into pairs or groups; a member finds the others by inverting it. An affine permutation is shorter, but puts all
  far partners of a cell into the same few cells, which would flatter batching between satellites.
- **Generators are single-threaded processes**, because the descriptor limit is per process. They write raw
  samples, since handoff and fault windows are known only after the run.
- **CPU time comes from the satellites' own counters**, polled every 10 s and just before each fault. Unlike
  `/proc`, that works across hosts. An unplanned crash loses up to 10 s of one process, and fails the run.

## What failed

All of this was on a shared 32-core VM with load averages of 55 to 390.

| Run | Result | Cause and change |
|---|---|---|
| `dev`, 900 sessions, one generator | Generator lag p50 10.9 s | Over 70% of its CPU was P-384 arithmetic, the default of both rcgen and rustls. With P-256 and X25519, p50 was 3.4 ms. |
| `full`, scale 0.01, 3 generators | Did not finish; 99,000 failed handshakes; 1.1-1.7 GB per generator | Probably a loop: a lagging generator misses its clients' timeouts, and their reconnections add to the lag. Now at most 1,000 terminals per generator, and a lag of 5 s ends the run. |
| The same, 11 generators | 5 s behind within 11 s | A generator spent 97% of its time in the run queue. The kernel shared CPU by session, so `nice` on other work had no effect. |
| The same, with more CPU for the session | 5 s behind within 16 s | Satellites used about 18 cores with almost no client load, while the preload was being archived. The load now waits for the archive, and satellites run at a lower priority than generators. |

Smaller generators were a wrong first guess at the main cause. The last two changes were tried on `dev` only.

A generator used 138 us of CPU per request at 1,200 requests a second, with lag p50 1.1 ms and p99 7.2 ms
(one run, load average 258). That is far more than intended. The profile was flat, with 41% in the kernel and
15% in context switches alone, so wake-ups and cold caches are the likely cost. At 3,200 requests a second on
the same loaded machine, a generator got a third of a core and fell behind.

[generator-cost.md](generator-cost.md) and [run-overhead.md](run-overhead.md) continue from here.
