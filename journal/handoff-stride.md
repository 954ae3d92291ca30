# Hand off to every satellite, or to every second

## Problem

Each handoff copies a cell to a new satellite. A longer lease copies less, but the replicas are the next
owners, so they move further away. `handoff_stride` builds both: it divides the schedule's tenure coordinate
and multiplies its slot step.

## Measured

`scenarios/peak.toml` at scale 0.01, one run of 30 s each, on the same 32-core virtual machine. Stride 3 has a
geometry test, but no run.

| | Stride 1 (default) | Stride 2 |
|---|--:|--:|
| Minimum elevation | 25° | 17° |
| Handoffs a second | 184 | 99 |
| Checkpoint traffic | 35 Mbit/s | 14 Mbit/s |
| Satellite cores | 8.9 | 7.4 |
| Local send p50, p99 | 22.9, 51.2 ms | 29.7, **66.7** ms |
| Far send p99 over its round trip | 47.9 ms | **60.2** ms |
| In-plane write pause p99 | 6.5 ms | 9.6 ms |

The runs are shorter than a lease, so the traffic ratio is rough; it is 2 by construction.

## Choice

Stride 1. Stride 2 misses both 60 ms send targets. It is also impossible at the specified 25°: an equatorial
cell midway between two planes would lose sight of its owner, and the schedule refuses that.

I expected the saving to be in bytes alone. CPU fell by 17% too, with 35% fewer fan-out calls and 22% fewer
syncs, presumably because fewer satellites own the cells and so batch better.
