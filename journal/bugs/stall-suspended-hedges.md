# A stall of a fast uplink suspended the hedges of large writes

clients13-2, a regression of [the fix for slow uplinks](hedges-kept-an-uplink-full.md). Found by a model tester of the clients.

**Symptom.** Two seconds after a stall of 2.3 s, a satellite was cut off. Of the next 65 posts of 1,500 bytes, 16 to 23 got `outcome_unknown`.

**Cause.** One late result counted as congestion for 10 s, and no fast result ended that.

**Fix.** A large write that succeeds within 500 ms ends the suspension. `large_write_fails_over_after_a_stall_of_a_fast_uplink` fails without that.

**Open.** If no large write is that fast, a stall still suspends the hedges for 10 s. `large_write_with_high_latency_fails_over_after_a_stall` is expected to fail.

**Failed attempts.** A fast link delivers its late results at once, so I required a series of over 500 ms, with and without a suspension of 2 s at the first result.
Both brought part of the original bug back: in five of five runs with real TCP at 128 kbit/s, 2 to 5 posts failed over 10 s after the stall.
