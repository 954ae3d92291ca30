# A delayed `zimra suspend --undo` reversed a later suspension (operator2-5)

**Found by** a model tester of the operator's tools.

**Symptom.** A paused satellite held the first attempt of a reinstatement, which then succeeded through another. After a new suspension the
satellite resumed, and the account could post.

**Cause.** Each satellite drew its own idempotency key, so the cell did not recognize the late attempt.

**Fix.** The command draws one key for all attempts. `drain` had the same fault, by reading: a late `--undo` could end a later drain. Its
request now has the operator's time, and a satellite refuses one that precedes the last. A late `recover` is refused by any replica that has a
holder, so it is unchanged.

**Limit.** A `suspend` that fails on every satellite has an unknown outcome, and may still take effect.

**Cost.** A drain from a machine whose clock is behind is refused for that long after another drain.

**Tests.** `delayed_attempt_of_a_reinstatement_does_not_reverse_a_later_suspension`, `delayed_request_does_not_end_a_later_drain`.
