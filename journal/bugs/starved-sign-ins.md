# A starved machine completed no sign-in

K23. Found by a model auditor ([audit.md](../audit.md)).

**Symptom.** At a slowdown of 48-133, 31 sign-ins in a row got 503 while other writes succeeded.

**Cause.** The password threads had a niceness of 10, which left them a tenth of a worker's share, so one hash outlasted its request's 8 s.
Their queue also ran the hashes of expired requests, so above its capacity it finished none in time.

**Fix.** The threads have the workers' priority, and a hash that has waited for 4 s is refused. With 32 satellites and 40 busy loops on one core,
0.4.0 answered 12 of 12 sign-ins with 503 after 15 s. Now 12 of 12 succeed in 1.1-1.7 s.

**Cost.** A flood of sign-ins competes with the workers for up to four cores of each satellite. I did not measure that.

**Tests.** `password_hashes_get_the_same_share_of_a_core_as_workers` and `hashes_finish_within_their_timeout_although_they_arrive_too_fast` fail without the fix.
