# A scheduled owner was skipped for its whole tenure (core-3, L8)

**Found by** a model tester of the core: on three to five hosts, about one handoff in ten stayed late, with no fault.

**Cause.** The next owner kept any lease that it got by transfer, assuming that its predecessor's clock was ahead. The detour around a shared
host, and an owner's outage, give it the lease a whole tenure early.

**Fix.** It keeps the lease only in the last second of the tenure. The cost: a clock that is further ahead causes extra transfers.

**Test.** `next_owner_passes_on_a_lease_that_arrives_long_before_its_tenure` in `zimra-core`.
