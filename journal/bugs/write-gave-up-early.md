# A refused write gave up after half of its retry period

**Found by** the simulated `busy_owner_loses_power_and_no_write_fails`, which failed after unrelated changes to the size of votes, twice.

**Symptom.** After a failover, the cold successor refused one write twice, 1.03 s apart. The client reported `overloaded`, although the satellite had asked for 100 ms and the period is 2 s.

**Cause.** The backoff equals the time since the first refusal, and a retry that would fall after the period was dropped.

**Fix.** A refused write's backoff ends with the period at the latest. The satellite's retry delay still applies, so a long overload gets no more retries.

**Cost.** Up to one more attempt of a write in a short overload.

**Test.** `write_outlasts_an_overload_that_ends_within_the_retry_period` fails without the fix.
