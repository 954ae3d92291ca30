# The schedule: owners in closed form

## Problem

Routing needs no directory, so every forwarded request asks "who owns this cell now?", and a holder asks for the next three owners of
each of its cells. A reference model answers by scanning 1,584 satellites for the nearest northbound
one. One such scan costs 115 µs in Rust (`list_visible`), over twice the whole budget of an operation (50 µs at 20,000 a core-second).
It also gives only the present owner: the time of the next handoff would take a search over many scans.

## Options

1. **Nearest northbound, cached per cell.** The reference policy. Not built: a cache makes a pure function stateful, and (reasoned,
   not measured) a cell that passes near a corner of the satellites' Voronoi diagram gets an arbitrarily short tenure, which leaves
   no time to stage a replica.
2. **A fixed time grid, with the nearest satellite at each tenure's midpoint.** Not built. Rounding to a slot adds ±2.5° along the
   track to the tenure's own ±2.5°. At the equator, midway between two planes, a satellite is in view for only about ±5.0° (by hand),
   so nothing would be left for phase offsets or for connecting ahead.
3. **Keep the owner until it sets.** It depends on history, so nodes and clients cannot compute it alike from (cell, time). Its
   2.7 times fewer handoffs are attractive, and remain unexplored in closed form.
4. **Two linear coordinates** (chosen). The plane above a cell and the slot above it both move linearly with time, to first order.
   At a plane change the satellite abreast is `slots / planes * cos(inclination) + phasing / planes` = 2.015 slots away, *at every
   latitude*. Rounding that to 2, and spreading the remainder over the plane's 47 tenures, makes all tenures equally long, and the
   owner of tenure `k` is slot `-k - 2 * plane`. There is no flapping and no short tenure, by construction.

## Measured

Two hours, 16,477 populated cells, 3 million sessions, propagation only. The first three rows are one run of the reference model, the
others one run of `cargo run --release -p zimra-orbit --example schedule_figures` (handoff columns from every 50th cell).

| Policy | Tenure | Cross-plane | Old to new owner, p50 / p99 / max | Owners | Busiest: sessions | Busiest: cells |
|---|---|---|---|---|---|---|
| Model: nearest | 67 s | 38.1% | 2.0 / 115 / 115 ms | 244 | 231,237 | 1,360 |
| Model: nearest northbound | 82 s | 2.1% | 2.0 / 10.5 / 12.6 ms | 148 | 282,277 | 1,453 |
| Model: kept until it sets | 219 s | 5.7% | 6.0 / 14.4 / 14.8 ms | 182 | 262,677 | 945 |
| Closed form | 82.9 s | 2.2% | 2.0 / 12.3 / 12.6 ms | 147 | 282,877 | 1,456 |
| Closed form with phase offsets | 82.9 s | 2.2% | 2.0 / 12.3 / 12.6 ms | 159 | 270,235 | 1,305 |

The closed form reproduces the northbound model's load within 0.3%. It loses 1.8 ms at p99, because a plane change always coincides
with a step to the next slot (four hops), where the model often changes plane in mid-tenure. Phase offsets alone take 4% of the
sessions and 10% of the cells off the busiest satellite, and cut the guaranteed visibility margin from 20.7 s to 5.2 s.

| Call (one run on a shared, busy machine) | Time |
|---|---|
| `get_tenure` | 0.66 µs |
| `select_voters` | 0.76 µs |
| `list_visible` (the scan) | 115 µs |
| `Schedule::new` | 224 µs |
| `compute_routes` (Dijkstra to all 1,584) | 278 µs |

## Smaller decisions

- **Offsets of ±0.4 tenure, not ±0.5.** Spreading handoffs over the whole interval needs 5.0° of the 5.0° available (by hand).
  `Schedule::new` evaluates the worst case in the exact geometry and refuses a constellation that fails, and a test follows 175
  locations through 1,100 tenures each.
- **The `dev` constellation flies at 15,000 km.** Fewer satellites at 550 km cannot work: they cover almost nothing, and a plane
  change every 5 handoffs would need three times as many planes as slots. High, slow orbits give both with 32 satellites; two scale
  factors restore the tenure and the delays. The same code runs both profiles.
- **Hosts by greedy colouring, not `id % host_count`.** Consecutive owners' ids also differ by 71 at the slot wrap and by 69 at a plane
  change, and second-next owners' by 70 and 68, so the modulus collides for 3, 4, 5, 7, 10, 14, 17, 23... hosts. With colouring, three
  consecutive owners shared no host at 5, 6, 7, 8 or 16 hosts in 100,000 tenures, and 0.2% of owners had a conflict at 3 and 4 hosts.
  There `select_voters` skips the conflicting owner, so that one replica is staged late.
