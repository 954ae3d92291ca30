# Halving the busiest satellite's load

## Problem

At the whole peak, one satellite owned up to 280,579 of 3 million sessions, and every satellite must be built for that.
The limit was 140,000. A northbound satellite serves a strip of about 1,200 by 550 km that runs from north-west to
south-east, which is exactly how the plain from Peshawar to Delhi lies.

## Method

`cargo run --release -p zimra-orbit --example load_figures` applies every handoff of a day to the 16,477 populated cells,
so it misses no peak. Round trips are routes between two owners at 1 ms a hop, for 20,000 pairs at 41 instants. They are
computed, not timed. A send to another cell adds one to its latency. "Local" has two readings, and they disagree:

- **Benchmark:** 70% of conversations stay within an H3 cell of resolution 3, and the rest go to anyone. A send is local if its
  members are within 300 km. This reading flatters any table whose unit is that same H3 cell.
- **Neighbours:** the recipient is anyone within 300 km, weighted by population.

## Variants

| | Before | Widest offsets | Greedy headings | Fitted headings (chosen) |
|---|--:|--:|--:|--:|
| Commit | 6935754 | 2356824 | ec56632 | aa1ea50 |
| Busiest satellite: maximum; median | 280,579; 194,558 | 251,751; 196,783 | 141,797; 100,639 | **138,348**; 126,267 |
| Owners, median | 159 | 164 | 178 | 186 |
| Southbound sessions | 0 | 0 | 665,047 | 475,108 |
| Handoffs a second; cross-plane | 199; 2.12% | the same | the same | the same |
| Benchmark: pairs between headings | 0 | 0 | 0.20% | 0.11% |
| Benchmark: round trip p99; p99.9, ms | 25.5; 32.6 | 25.5; 32.7 | 26.0; 244 | **25.9**; 197 |
| Neighbours: pairs between headings | 0 | 0 | 16.9% | 7.0% |
| Neighbours: round trip p90; p99, ms | 6.0; 31.4 | 6.0; 31.6 | 232; 294 | 26.8; **278** |
| Anyone: round trip mean; p99, ms | 77; 179 | 77; 179 | 134; 302 | 119; 292 |

1. **Widest offsets** stay northbound, and use more of the satellites in view: planes converge towards the poles, so a phase
   offset can grow from 0.4 slots at the equator to 0.8 at 38 degrees. It costs almost nothing, and gains only 10%. A first
   version that also widened them beyond 38 degrees failed the visibility check.
2. **Greedy headings** give each H3 region of resolution 2 the heading that lowers the load above 110,000 most. It ignores
   borders, and separates a sixth of all neighbours. It missed the limit by 1%; I did not tune it further.
3. **Fitted headings** give each H3 cell of resolution 3 a heading by simulated annealing (`fit_headings`). The cost is the
   traffic between neighbours that crosses a border, plus a price for each southbound session.

**No variant meets both limits under both readings.** With the benchmark's traffic, the fitted table halves the load and adds
0.4 ms to the p99. With traffic to all neighbours, 7% of sends take a round trip of 200-320 ms, so their p99 misses 60 ms. No
fit that met the load limit came below about 6%. Far sends pay too: 27% of all pairs now have opposite headings, and their mean round
trip rises by 42 ms. The 17% more owners each add a fixed cost, [measured below](#measured-on-a-fleet). I chose the table because
the busiest satellite sizes the whole fleet. `phase_offsets = false` turns it off, together with the offsets.

## Measured on a fleet

Commit 5dadae9 ran against the same code with an empty `southbound.csv`, at the same time on two fleets of 13 hosts of 8 cores. The
fleets then swapped builds. The load was `peak.toml` at scale 0.05 through city gateways, for 85 s. Every run kept every promise and had no error.

| Fleet A; fleet B | All northbound | Fitted headings |
|---|--:|--:|
| Steal, cores | 6.7; 5.1 | 4.5; 1.9 |
| Satellite cores | 24.0; 22.3 | 24.6; 22.5 |
| Calls an operation; frames | 0.31; 0.62 in both | 0.34; 0.66-0.68 |
| Handoffs | 16,992; 16,751 | 16,780; 16,820 |
| Busiest satellite, cores | 1.0; 1.0 | 0.89; 0.60 |
| Busiest satellite, MB | 1,949; 1,995 | 1,257; 1,328 |
| Local send p50, ms | 36.3; 36.5 | 37.6; 34.6 |
| Local send p99, ms | 61; 72 | 189; 52 |
| Far send p99, ms | 215; 215 | 343; 329 |
| Delivery p99, ms | 229; 223 | 327; 295 |

The table costs a tenth more calls and 115-130 ms at the far sends' p99, and takes a third off the busiest satellite's memory. The 1-3%
more CPU time is within what steal changes. In the run with the 189 ms, the feed load p99 was 161 ms too, so routes do not explain it; I did not find what does.
These local sends are the benchmark's. Sends to all neighbours within 300 km have only the computed figures above.

## How the fit works

In the schedule's two linear coordinates, the cells of one owner always fill a unit square, and northbound and southbound
owners are different satellites. So the worst load of all time is the heaviest unit square, for each heading. That needs no
sampling over time. The fit bounds it on a grid of 100 by 100 bins, for all three values of `zone_resolution`.

| Price of a southbound session | Seeds | Southbound sessions | Cost of the borders |
|--:|--:|--:|--:|
| 0.002 | 8 | 706,000-961,000 | 197,000-293,000 |
| 0.15 | 6 | 475,000-629,000 | 213,000-244,000 |

The table is seed 4 of the second row, without two empty areas that the search had left behind. The search has since gained a
pass that removes those, so it does not reproduce the table.

## Wrong guesses

- I first priced only the borders. The fit then made the Philippines and half of India southbound, because islands have no
  borders. But each southbound session also lengthens its far traffic. Pricing that halved their number, for 8% more border cost.
- I expected opposite headings to be about as far apart as two far cities. They are three times as far: a far pair of
  northbound owners is 77 ms apart on average, there and back.
- The table is fitted to the limit exactly, and to this population. It makes single cities southbound where that is cheapest,
  Chennai and Onitsha among them. Another population needs another fit.

## Scenarios

Every scenario's regions keep their owners. The simulator's usual locations are all northbound too, so a directed test adds Mumbai and
Lahore; it passed 150 seeds with zones and 150 without. In `far_fanout.toml` the median route takes 97 ms, and the longest 170 ms.

## Upgrade

Headings change neither hosts nor shards, and a holder already stages a scheduled owner at any distance. A `full` cluster of
version 0.3.0, with accounts in Mumbai, Lahore, Patna and Delhi, was stopped and started with the new code. Every feed and the
conversation read back equal within 1.4 s of `ready`. Within 10 s, the first three cells had all voters in planes 16-18 instead of 3-4,
and Delhi had its old ones.

[Displaced owners](displaced-owners.md) later halved the load again, with the same headings.
