# A starved machine completes no sign-in (open)

K23. Found by a model auditor ([audit.md](audit.md)).

**Symptom.** At a slowdown of 48-133, 31 sign-ins in a row got 503 while other writes succeeded.

**Cause.** Probably the niceness of 10 of the password threads, which leaves them a tenth of a worker's share. That is not confirmed.

**Attempts.** None was run, for lack of time. Equal priority is a small change, but lets a flood of sign-ins take four cores from replication, which needs measuring.

**Tests.** `password_hashes_get_the_same_share_of_a_core_as_workers` is expected to fail. It shows the suspected cause, not the failed sign-in.
