# The return of a busy cell's owner

## Problem

A failure at high load should cost one failover, and so should the owner's return. In `zimra-sim --load owner-power-loss --utilization 70`, five of seeds 0-7 failed writes. In all five the owner was down for 2 s, not 20 s.
Its cells then moved back while the clients were still moving away, on a worker that was already 90-94% busy without a fault.

Clients also learned of the return only from a probe, about a second apart. Until then the substitute forwarded all of their requests: calls rose from 200 to 1,700-1,800 a second in seed 0.

## Options

Failed writes, one run of each seed at its measured capacity. Runs are exact, but any change of timing moves these counts: seed 0 had 360 before that day's other changes.

| Change | Seed 0 | 1 | 4 | 6 | 7 | Kept |
|---|--:|--:|--:|--:|--:|---|
| None | 501 | 63 | 361 | 210 | 66 | |
| Clients watch the substitute's lease, and return when it is released | 176 | 13 | 269 | 98 | 85 | Yes |
| An elected holder keeps its lease for 5 s | 73 | 0 | | | | No |
| Both | 0 | 3 | 31 | 608 | 0 | No |
| The watch, and a holder that waits up to 4 s only while its requests queue | 58 | 0 | 61 | 76 | 0 | No |
| The watch, and no return during the run | 0 | 3 | | | | No |

- **The watch** is the one that precedes a planned handoff, so satellites of 0.6.0 serve it. If the substitute releases the lease to a third satellite, the client tries the owner in vain, which costs it a hedge or a handshake.
- **A later return** helps in most seeds, but only moves the second disturbance. In seed 6 it caused an overload that lasted beyond 10 s after the fault. After a needless election, it would also forward all requests for longer.
- **The wait while requests queue** looks best, with one late latency violation in seed 4. But it alone ran on a later build, with the link scheduler and without a control, and too late for the other tests. It is the next thing to try.
- **No return** until the tenure ends is cheapest for the clients that have moved. But new clients and all distant senders go to the scheduled owner, which would forward for the rest of the tenure.

`client_returns_to_the_owner_as_soon_as_its_substitute_releases_the_lease` tests the watch.

## Not solved

- **Writes still fail,** so `at_70_percent` stays an expected failure. Even without a return, seed 0 serves under half of its load for three seconds, two of them at 100% of a core. I did not profile those.
- **A return moves all cells of a worker within about a second,** and their streams within 4 s. Returning one cell at a time might fit into the worker's spare time, and is untried.
- **The answer to a notice names no holder.** A follower therefore forwards each cell's notices in a call of its own until the schedule catches up. A report that names holders needs a new reply beside that of 0.6.0, and was not built.
- **No write is refused because notices are late,** apart from group changes and deletions. Notices are admitted work, which is never shed, but nothing bounds the lag of feeds on a starved machine.
- `every_heavy_seed`, `busy_failover` and `stale_owner` were not run with these changes.
