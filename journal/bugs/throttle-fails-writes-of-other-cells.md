# A throttle could fail a write in another satellite's cell

**Found by** the simulator, once a throttle [no longer excused every retry signal](../strict-checks.md).

**Symptom.** In 2 of 2,400 seeds of single throttles, CPU shortages and kills, a post got `overloaded` (seed 1248 of 5181616) or `unavailable` (seed 1750), although its access satellite and
its cell's recent holders had no fault. Another satellite had been limited to 50,000 bytes a second for 7 and 10 s. Neither code leaves the outcome unknown.

**Cause.** A worker takes the least delay of its peers' heartbeats for that of its own link. A worker without a lease sends heartbeats only to the satellites that it suspects or must notify.
In all 16 failures of 10,000 seeds, the throttled satellite was its only answering peer, so it refused its clients for a congestion that it did not have.

**Fix.** The delay of a single peer counts for nothing. A holder always has two.

**Tests.** `follower_that_probes_a_throttled_satellite_refuses_no_write` failed without the fix. `throttle_fails_no_write_in_the_cells_of_other_holders` runs the 10,000 seeds, and takes minutes.
