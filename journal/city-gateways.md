# City gateways

## Problem

A terminal connects to the owner and worker of its own cell. Neighbouring cells have other phase offsets and other workers, so a
terminal that serves a whole city has most requests forwarded. Large terminals therefore served one cell each, and most cells are
small: at scale 0.1, a limit of 4,096 sessions still gives 14,740 terminals for 300,000 sessions.

## Options

| Option | Result |
|---|---|
| The client routes each request to its home cell's owner and worker | Not built. It keeps today's balance and spread handoffs. But a city has two or three owners of four workers each, so a gateway's batches would divide 8-12 ways, and the terminal would have to learn each account's cell. |
| Cells share owners, but keep their workers | Not built. With four workers, three quarters of the requests would still be forwarded between threads. |
| **Zones** share owners and a worker | Built, as `zone_resolution`. |

| `zone_resolution` | 5 (default) | 4 | 3 |
|---|--:|--:|--:|
| Cells in a zone | 1 | 7 | 49 |
| Terminals at scale 0.1; at scale 1 | 14,740; 16,608 | 7,440; 8,093 | 2,592; 3,024 |
| Sessions of the largest zone at scale 1 | 38,027 | 42,548 | 56,166 |
| Largest phase offset, in slots | 0.4 | 0.3 | 0.15 |
| Busiest satellite; owners | 138,348; 186 | 139,499; 179 | 139,456; 166 |
| Round trip between the owners of the benchmark's local sends, p99 | 25.9 ms | 25.6 ms | 0 |

These are computed from the population data ([method](load-spreading.md)). An owner must be visible from its whole zone. The
prototype lowered the minimum elevation to 22 degrees; smaller phase offsets keep it at 25. The table of headings has zones of
resolution 3 as its unit and is fitted for all three settings, so zones never straddle two headings.

## Measured

The `dev` profile with two workers, 1,500 sessions in 120 cells around Lagos and Mumbai, 4,096 sessions a terminal, batches of
6 ms, and 1,200 operations a second for 30 s. The runs alternated. They used an unoptimized build on a machine whose load average
was 30-110, so only the counts are dependable.

| Runs 1; 2; 3 | Cells | Zones of resolution 3 |
|---|--:|--:|
| Terminals | 120 | 7-9, by the cells' ancestors |
| `opened_connections_total` | 647; 469; 459 | 151; 125; 131 |
| Frames between satellites an operation | 1.52; 1.70; 1.90 | 1.17; 1.06; 1.02 |
| Syncs an operation | 0.23; 0.45; 0.48 | 0.27; 0.33; 0.31 |
| Forwarded calls | 1,332; 16; 13 | 3,918; 17; 16 |
| Satellite CPU time an operation, us | 646; 480; 624 | 439; 508; 481 |
| Local send p99, ms | 2,200; 52; 81 | 2,084; 42; 42 |

Both first runs were starved of CPU time: one had 417 errors, and the other 121 elections. Zones cut connections by over 70% and
frames by about 40%, and add no forwarding. The CPU times overlap, so they show no gain for certain. Four attempts on the `full`
profile gave no usable pair on that machine: three ended before their load, and one had 29,672 errors.

## Why zones are off by default

All cells of a zone hand off at once, and one worker carries them. A region of 350 cells is only about ten zones, so its hash
no longer balances four workers. Neither cost is measured at a busy satellite's load, and small terminals gain little.
