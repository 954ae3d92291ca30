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

- **Pings** go to all of its workers, and the last answer sends the pong. Otherwise the streams of a blocked worker would stay on its satellite.
- **Acknowledgements** return in the order of their requests.
- **Unacknowledged bytes** are one count for all its workers. In my first version each had its own 8 MiB of events, which add up to the 32 MiB at which the transport closes a connection.

A send between cells of two workers is a call between them. On a light satellite both run on one thread, and answer within the same turn.

## Changing an existing cluster

A worker replicates with the workers of its own index: heartbeats, lease grants and health are kept for each pair of engines. Satellites with different mappings would therefore need engines that
are no longer one to one, for the sake of a single upgrade. So the change takes a restart of all hosts, as that of `worker_count` does. The log is shared, and is divided among workers at each start.
Satellites that differ refuse each other, and one with the key does not start before `zimra upgrade finalize`.
