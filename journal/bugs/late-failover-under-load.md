# A failover under load took over 2 s (K35)

**Found by** the simulator. A model reviewer found that its test's limit had been raised from 900 to 1,500 ms.

**Symptom.** With every turn 100 ms late, an election took 2.2-2.45 s at 40 start times. With the longest queue delay, followers waited 3.5 s.

**Causes.** The grace period had no relation to the 2 s limit. And late turns counted twice: they raised the grace period, and they also passed for pauses, which prolong a promise.

**Fix.** Queueing prolongs a failure timeout by at most `max_postponement`, 900 ms. A gap between turns prolongs a promise only if the queue delay in its grace period does not explain it.
The same 40 elections take 1.50-1.70 s.

**Wrong guess.** I expected the bound alone to fix the simulated case. With it alone they still took 2.15-2.45 s; the pauses had added 750 ms.

**Cost.** On a saturated machine, a holder that is silent for 1.6 s is replaced, where 3.5 s were tolerated, and a read lease lasts at most 1.1 s instead of 1.4 s. In 16 seeds of `host-overload`, bounds
of 900, 1,200 and 2,800 ms failed the same seeds, two of them with an election. With all changes of that day, 5 seeds fell just short of the goodput instead of 3, and none had an election. Real saturated machines were not measured.

**Tests.** `failover_takes_under_two_seconds_while_heartbeats_queue`, and `cpu_shortage_causes_no_election_and_postpones_one_by_less_than_a_second` with its first limit. Both fail without the fix.
