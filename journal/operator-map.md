# The operator's map

## Problem

The map must show the real state of 1,584 satellites and 16,000 cells, and there is no master to ask. It also reveals where users live.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How state arrives | A viewer's request polls all satellites; viewers share the result, and a hidden page stops asking | A background poller or a push from satellites, which wake 1,584 processes with nobody watching |
| Handoff times | The satellites' own lease events | Differences between polls, which are seconds apart on `full` and would misplace the chart's marks |
| Satellite motion | The page evaluates the orbit; a test compares it with `zimra status` | Sending positions: `dev` satellites move about 5 degrees a second |
| Latency | The terminal's and the demo's real requests | A built-in prober, which needs accounts in a production cluster |
| Access | A hash of `admin.pem`, in the link's fragment | A random token for each start, which Prometheus could not keep; a client certificate, which a newcomer would have to import |

## Measured

A debug build and headless Chromium without a GPU, at 1440x820, on a 32-core machine shared with other builds (load average 170 to 280).

| Case | Result |
|---|---|
| A real `full` cluster with 4,422 cells (one run) | 47 frames a second; a poll took 1.1 to 2.2 s and 112 KB compressed |
| That response, extended to 16,477 cells and 200 handoffs a second, from a mock server (two runs) | 28 and 36 frames a second; 7.5 and 9.8 while zooming |
| The same, with small cells drawn as squares instead of circles | 30 and 44; 7.5 and 10.8 while zooming. The guess that circles limit zooming was wrong, so this was reverted. |

The real run stopped at 4,422 cells because its sign-ups had a 70 s budget. A real cluster of 16,000 cells has not been viewed.
