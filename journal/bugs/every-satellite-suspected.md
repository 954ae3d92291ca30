# A client that suspected every satellite sent nothing

A part of K43. A model fixer found it in a trace of `busy_failover.toml` on a saturated machine, where writes waited up to 3.6 s before their first attempt.

**Cause.** Only the scheduled owner is probed, so any other suspicion lasts for the tenure. The client forgot its suspicions when it added the last one. It did not
when the last unsuspected satellite set, and then had no satellite for any request, although several were healthy. With one satellite left, it had none for a hedge.

**Fix.** The choice of the primary also ends all suspicions if no satellite is left. A stalled request that finds no second satellite ends all but the owner's.

**Tests.** `write_is_sent_after_the_last_unsuspected_satellite_has_set` and `write_is_hedged_in_time_although_every_other_satellite_has_failed_before`.

**Cost.** Such a client can return to a satellite that is still faulty, and needs a hedge to leave it again.
