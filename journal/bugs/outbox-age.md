# The outbox's age was too low

L7. A lead of a model tester.

**Symptom.** `outbox_age_ms` showed 7 s for a backlog of 37 s.

**Cause.** Entries have no time, so each holder counted from its own start. A failover also lost the uncommitted part of the cell's clock.

**Fix.** While entries are late, the holder commits the clock and `DateEntries` every 2.5 s. A deferral keeps that time.

**Cost.** A new command and a last checkpoint section. Each change of holder can still lose up to 2.5 s of the age.

**Tests.** `age_of_waiting_entries_and_of_a_backlog_survives_failovers` and `age_of_entries_that_await_their_first_attempt_survives_a_failover` fail without the fix.
