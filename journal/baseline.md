# Baseline

Commit `960413a`, tagged `baseline`. One run of `zimra-bench run scenarios/peak.toml --scale 0.01`: 1,584
processes with 4 workers each, 400,000 accounts in 15,252 cells, 30,000 sessions, 60 s of warm-up and 300 s
measured. The machine was a virtual one with 32 AMD EPYC cores, and ran only the satellites and 9 generators.
Several earlier attempts on the shared development machine ended with starved generators.

Promises P1 to P5 were kept over 10,727,425 operations. All 1,591,806 acknowledged writes were read back.
There were 55,284 handoffs, at least three per cell.

| Figure | Measured | Target | Met |
|---|--:|--:|---|
| Handoff penalty: local sends, far sends, feed loads | 4.9, 2.0, 2.3 ms | 15 ms | yes |
| Write pause p99: in-plane, cross-plane | 9.4, 21.4 ms | 10, 25 ms | yes |
| Errors | 0 | 0 | yes |
| Local send p99 | 283 ms | 60 ms | no |
| Far send p99 over its round trip | 282 ms | 60 ms | no |
| Delivery p99 | 225 ms | 400 ms | yes |
| Feed load p99 | 267 ms | 25 ms | no |
| First load p99; history page p99 | 447; 415 ms | 400 ms | no |
| Feed lag p99 | 694 ms | 2 s | yes |
| Generator lag p99 | 111 ms | 10 ms | no |
| Operations per server core-second | 1,225 (20.1 cores) | 20,000 | no |
| Bytes moved per account and handoff | 1,004 | 4,096 | yes |
| Median satellite | 0.05% of a core, 7.3 MB | 0.2%, 15 MB | yes |

The busiest satellite used 0.57 cores and 359 MB. No fault hit an owner, so the run has no stall figure.

The machine was nearly saturated: 230,000 worker wake-ups and 23,700 syncs a second served 24,625 operations,
and a sync took 2.1 ms. The small handoff penalties mean little beside such a tail.
[peak-batching.md](peak-batching.md) continues from here.
