# Displaced owners

## Problem

A satellite cannot span hosts. With [fitted headings](load-spreading.md) the busiest one still owned 134,000 of 3 million sessions at almost any time, and took 3.8 cores
at a quarter of the peak, on hosts that sustain 4.5 ([whole-peak.md](whole-peak.md)). Only 167 of 1,584 satellites owned anything.

## Where the room is

The footprint has a radius of 8.5 degrees, and satellites are 5 degrees apart in a plane. After a tenure, its margins and the 80 km of a zone, a zone's
tenures can shift by 0.9 slots either way while a plane is overhead, and by almost nothing midway between two planes. A constant phase offset must suit the
second case. But the load peaks in the first, when one plane carries the whole region.

So each populous zone of resolution 3 gets a **displacement**: a constant in planes, which moves its change of plane, and a periodic function in slots, given at
eight positions of the plane. Both are added to the [schedule's](schedule.md) two coordinates. The owners still follow each other in one plane, the replicas ride
behind them, and `get_tenure` stays a closed form. `fit_displacements` finds the values by simulated annealing, under the exact visibility check.

## Options

All figures are computed, at scale 1 with `zone_resolution = 3`, by `load_figures` and `host_figures`. Each row is one fit, and the hosts' shares vary by
about 5% between fits of one kind. A host's work counts a cell's three voters with 0.7, 0.2 and 0.1.

| Option | Busiest satellite: median; maximum | Owners | Neighbours between headings | Busiest of 64 hosts: mean; maximum |
|---|--:|--:|--:|--:|
| Fitted headings | 133,754; 139,456 | 167 | 7.0% | 5.78%; 8.19% |
| Constant offsets in plane and slot | 96,586; 118,596 | 175 | 7.0% | 4.86%; 6.69% |
| Varying slot offsets, no plane offset | 73,714; 110,602 | 178 | 7.0% | 4.47%; 6.17% |
| Both | 68,477; 104,868 | 179 | 7.0% | 4.26%; 5.85% |
| Both, with half of the visibility margin | 69,581; 99,353 | 181 | 7.0% | 4.23%; 5.52% |
| Both, with that margin and refitted headings | 59,250; 80,619 | 206 | 9.7% | 4.15%; 5.73% |
| The same, with five times the price of load | 59,936; 79,041 | 231 | 17.6% | 4.18%; 5.55% |
| **Both, with a steep cost above 80,000** (chosen) | **68,592; 81,103** | 180 | 7.0% | 4.29%; 5.85% |

Refitting the headings (commit e7845fb3) hardly helps the hosts. It adds 14-28% more owners, and more neighbours whose sends take 200-320 ms, so I kept the headings.

| Busiest host's share: mean; maximum | Before | Displaced | Before, worst host lost | Displaced, worst host lost |
|--:|--:|--:|--:|--:|
| 4 hosts | 28.5%; 33.0% | 27.0%; 30.0% | 39.6%; 44.9% | 37.6%; 42.6% |
| 8 | 17.0%; 20.2% | 15.0%; 17.2% | 21.1%; 24.1% | 19.0%; 21.2% |
| 16 | 10.3%; 12.7% | 9.0%; 11.3% | 13.1%; 15.8% | 11.3%; 13.5% |
| 32 | 6.9%; 9.6% | 5.7%; 7.3% | 8.8%; 10.9% | 7.3%; 8.7% |
| 64 | 5.8%; 8.2% | 4.3%; 5.9% | 7.4%; 9.5% | 5.5%; 7.2% |
| 128 | 4.1%; 5.3% | 2.7%; 3.5% | 5.8%; 7.3% | 4.2%; 4.9% |

## Costs

| | Before | Displaced |
|---|--:|--:|
| Handoffs a second; across planes | 199; 2.12% | the same |
| Tenure | 82.9 s | 76.4-90.5 s |
| Coverage, least elevation and visibility margin | 58 degrees; 25 degrees; 10.4 s | the same |
| Ground delay p50; p99, ms | 2.25; 3.15 | 2.49; 3.33 |
| Sessions that see the successor, and so need no forwarding after a failover | 93% | **80%** |
| Sessions whose handoff can be postponed by less than 20 s | 0% | 7% |
| The benchmark's local sends between satellites; planes | 0.29%; 0.16% | 0.45%; 0.19% |
| Sends to anyone within 300 km between satellites; planes | 29%; 14% | 46%; 16% |
| Their round trip: mean; p90; p99, ms | 19.1; 26.8; 278 | 20.6; 27.0; 278 |
| Round trip to anyone, mean | 119.4 ms | 119.8 ms |
| `get_tenure`; `Schedule::new` (one run on a busy machine) | 0.3 us; 0.14 ms | 0.6 us; 1.4 ms |

## The default

On one machine at 2% of the peak (6995d118), the key lowered the busiest satellite's CPU time by 28%, with no error. But the fleet served 2,702 operations per core-second instead of 2,936,
with 1.81 frames an operation instead of 1.60, and the send p99 during handoffs was 64 ms instead of 54. The runs were not alternated. One machine gains nothing for that 8%, and four hosts gain 5%.
So a new cluster has
`displacements = true` from eight hosts on. An existing cluster lacks the key and keeps its schedule, whose load its `host_strides` were selected for.

With resolutions 4 and 5 the same table gives medians of 68,500 and 68,300, and maximums of 91,000 and 87,000. But it leaves a cell a phase offset of only 0.1 slots instead
of 0.3 or 0.4, which concentrates a city's handoffs. I did not measure that cost, so only resolution 3 selects the key by itself.

## What limits it now

- **The earlier bound of 41,000 was not reachable.** It divided zones freely, but Delhi's has 56,166 sessions, and Manila's and Mumbai's over 50,000 each.
- **One worker carries a whole zone.** The busiest worker's median falls only from 79,500 to 58,900 sessions, and to 56,200 with eight workers instead of four. With `zone_resolution = 4`,
  `owner_resolution = 3` and six workers it is 43,300, and the largest cell has 38,000. [One worker has served](handoff-latency.md#the-largest-cell-is-not-solved) the rates of about 27,000,
  so the whole peak also needs a faster worker or a divided cell, whatever the schedule.
- **Hosts are less even than satellites.** The busiest satellite does 2.2% of the work, and the busiest of 64 hosts 4.3%, because busy satellites of different regions meet on a host.
  After a loss, one successor alone does 4.2%, so more than 128 hosts gain little until a lost satellite's cells go to both followers.
- I tried other assignments to 64 hosts in a throwaway model, whose figures differ a little from `host_figures`. None was kept, because none lowers the maximum after a loss much:

| Assignment | All up: mean; maximum | Worst host lost: mean; maximum |
|---|--:|--:|
| Today's search | 4.34%; 5.70% | 6.14%; 7.97% |
| Coordinate descent on the same strides, with a smooth cost | 3.74%; 6.34% | 5.49%; 8.08% |
| The same without the checks of balance and of voters | 3.68%; 5.39% | 5.44%; 7.26% |
| The best lattice without offsets (an earlier table, and no checks) | 3.60%; 4.71% | 6.55%; 8.28% |
| Arcs of the cyclic order of all satellites, which has no seam (likewise) | 3.37%; 4.31% | 5.95%; 7.13% |
| A free table of 1,584 entries, by annealing (likewise) | 3.62%; 5.50% | 5.31%; 6.94% |

## Wrong guesses

- I expected to need the other heading for the maximum. The limit was my cost function: a fourth power left maximums of 91,000-105,000 in eight fits, and a steep
  term above a limit gave 81,000-86,000 in four, with the same median.
- The first model had 48 positions of the plane, and the search exploited the gaps between them: a fit rated at 79,000 had 90,000 in the replay of a day. With 96 the two agree.
- The table is fitted to the benchmark's population. Another population keeps the visibility, but needs another fit for the load.
