# Feed loads were shed while their batch was unused

K37. Found by the load simulator.

**Symptom.** At twice its capacity, a satellite's goodput was 78-90% of it.

**Cause.** Each turn shed before it started work. Where turns were over 100 ms apart, it refused feed loads that it had the quota to serve, at nearly the same cost.

**Fix.** Work that loads no other satellite is shed only beyond the turn's quota. The same six seeds then reached 123-134%.

**Cost.** Fewer writes succeed in an overload: seed 0 acknowledged 9,301 instead of 10,052 in all.

**Test.** `feed_loads_that_fit_into_the_turn_are_not_shed` fails without the fix.
