# A throttle can fail a write in another satellite's cell

**Open.** Found by the simulator, once a throttle [no longer excused every retry signal](strict-checks.md). No fix was tried.

**Symptom.** In 2 of 2,400 seeds of single throttles, CPU shortages and kills, a post got `overloaded` (seed 1248 of 5181616) or `unavailable` (seed 1750), although its access satellite and
its cell's recent holders had no fault. Another satellite had been limited to 50,000 bytes a second for 7 and 10 s. Neither code leaves the outcome unknown.

**Cause.** Not diagnosed.

**Test.** `throttle_fails_no_write_in_the_cells_of_other_holders` is expected to fail, and takes minutes. The check also runs in every ordinary seed.
