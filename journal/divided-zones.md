# Divided zones

## Problem

With [city gateways](city-gateways.md), one worker carried a whole zone. Delhi's has 56,000 sessions, which ask for 47,000 operations a second. In `hot_zone.toml` that
worker was saturated at the plain peak, with 775,000 errors and a median commit of 90 ms, while its satellite used 1.3 cores of 32.

## The mapping

`fit_workers` computes the busiest worker of the whole fleet at 601 instants of a day, at scale 1 with four workers. The unit is the work of holding one session. It includes the
other zones of the satellite, following (0.29 and 0.14 of holding), and worker 0's relaying of post notices (0.03, a guess). The population data has each city in one cell, and the benchmark
spreads it over its neighbours, so the fit uses both. Each figure is the median and the maximum over time, in thousands.

| Mapping | Sessions in divided zones | Spread cities, displaced owners | Not displaced | Cities in one cell, displaced | Not displaced |
|---|--:|--:|--:|--:|--:|
| Hash of the zone | 0 | 62; 77 | 80; 96 | 62; 77 | 80; 96 |
| A fitted worker for each of 174 zones | 0 | 61; 64 | 69; 78 | 61; 64 | 69; 78 |
| 13 zones divided, nothing fitted | 17% | 39; 47 | 54; 67 | 46; 62 | 58; 72 |
| 10 divided, and fitted | 14% | 36; 45 | 47; 57 | 41; 51 | 50; 57 |
| **13 divided, and fitted** (chosen) | 17% | **33; 42** | 46; 55 | 41; 51 | 50; 57 |
| 26 divided, and fitted | 24% | 32; 39 | 48; 53 | 40; 45 | 50; 59 |
| 60 divided, and fitted | 35% | 30; 37 | 45; 51 | 41; 47 | 50; 60 |

Beyond 13 zones, dividing gains little: without displacements the busiest satellite has 134,000 sessions for four workers, and with a city in one cell the floor is Dhaka's 38,000.
Each divided zone costs a light satellite calls between workers, so only those over 25,000 sessions are divided.

**I first meant to fit a worker for each heavy cell.** But the data, the benchmark and `hot_zone.toml` put Delhi's heaviest cells in three different places. They agree only that those cells are adjacent. So a divided zone is a
four-colouring of the grid, computed from the cell's digits, and the fit only rotates it. That also serves any `worker_count`.

## How a gateway reaches several workers

| Option | Verdict |
|---|---|
| The connection's worker forwards, as it does for a roaming account | Not built. That worker would still admit, decode and answer all 47,000 requests, and three quarters of the event streams would poll. |
| The client has a connection for each worker | Not built. A terminal cannot decrypt the cell in a token, so it would need a new frame and a table of its sessions. Clients of 0.6.0 would forward, and each handoff would take four times the handshakes. |
| **The terminals' thread routes each frame** | Chosen. No client and no wire format changes. It costs one AES block and two hash lookups for each request of a listed zone. |

Three things belong to the connection, and not to a request:

- **Pings** go to all of its workers, and the first answer sends the pong. A blocked worker [causes `SlowLink`](bugs/blocked-worker-stopped-a-gateway.md), so that its requests leave the satellite. Its streams [are closed](bugs/streams-stayed-on-a-blocked-worker.md).
- **Acknowledgements** return in the order of their requests.
- **Unacknowledged bytes** are one count for all its workers. In my first version each had its own 8 MiB of events, which add up to the 32 MiB at which the transport closes a connection.

A send between cells of two workers is a call between them. On a light satellite both run on one thread, and answer within the same turn.

## Changing an existing cluster

A worker replicates with the workers of its own index: heartbeats, lease grants and health are kept for each pair of engines. Satellites with different mappings would therefore need engines that
are no longer one to one, for the sake of a single upgrade. So the change takes a restart of all hosts, as that of `worker_count` does. The log is shared, and is divided among workers at each start.
Satellites that differ refuse each other, and one with the key does not start before `zimra upgrade finalize`.

## Measured

All runs are of this change alone, built without LTO, on one 32-core virtual machine that lost up to 3.7 cores to steal. `hot_zone.toml` had one run of each build:

| Multiple of the peak | 1 | 2 | 3 | 4.5 | 7 |
|---|--:|--:|--:|--:|--:|
| One worker: goodput a second | 43,200 | 43,200 | 41,500 | 40,200 | 43,300 |
| Its errors a second | 2,400 | 46,600 | 95,600 | 165,900 | 276,900 |
| Divided: goodput | 45,700 | 91,500 | 137,400 | 164,800 | 141,500 |
| Its errors | 0 | 0 | 0 | 35,700 | 164,500 |

At the plain peak, the local send p99 fell from 1,808 to 64 ms, and the four workers used 33-48% of a core each. In the overload, five writes had no answer for just over 2 s, which breaks P5.
Two further runs at the plain peak had no error and kept P1-P5. Their commit p99 was 22.5 and 28.7 ms, and their local send p99 outside handoffs 79 and 86 ms. The second ran under `perf record -a`.

**A light fleet pays about 1%,** because its geography is that of the peak. These are two pairs of runs of `peak.toml` at 2% through gateways. The machine was too noisy to compare latencies.

| | Without the table | With it |
|---|--:|--:|
| Operations per core-second | 2,452; 2,433 | 2,438; 2,403 |
| Calls; tasks, for each operation | 0.44; 0.91-0.92 | 0.47; 0.96-0.97 |
| Local send p99, ms | 258; 129 | 106; 149 |
| Steal, cores | 3.7; 3.2 | 1.5; 2.0 |

The benchmark fills its gateways cell by cell, so each of them uses only some of the workers. Gateways whose sessions are evenly mixed were not measured.

The promise audit passed one run of 80 s with 26 faults, with five of its six homes moved into adjacent cells of Lagos's zone. Its usual homes are in six different zones.

## The largest cell

At its peak of 32,000 operations a second, its worker used 53-60% of a core. That run had no error, a commit p99 of 18 ms and a local send p99 of 44 ms. I changed nothing, because the profile is flat: only `memmove`
has over 3%. It has 10-12%, mostly for encoding log entries, frames and checkpoints, and for growing their buffers.

## What is left

- **A zone's handoff had a send p99 of 148-182 ms.** Its pauses were 7-38 ms at the median, and up to 65. In the one handoff that I traced, the successor went from half a core on two threads to over three cores,
  and took about 70 ms to give each worker a thread. Its workers then used 60-100% of a core for at least a second, which is when the 56,000 event streams move. It now [splits before the handoff](threads-before-a-handoff.md).
- **Health is still the satellite's.** If one worker of a divided zone gives its leases away, the gateway leaves with all its sessions, until a probe for a cell of another worker is answered. Either way some requests are forwarded.
- The table knows only the population of the data. A zone that is populous elsewhere keeps one worker, and needs `zone_resolution = 4`.
