# A rolling restart turns refusals into retry signals

**Open.** repeats14-1, found by a model tester on real processes. Version 0.4.0 has it too.

**Symptom.** During rolling restarts of three hosts, 29 of 1,391 blocked sends got 503 `outcome_unknown` instead of 403, although a rolling restart is to show users no error.
None of 1,338 permitted sends failed, and no data was affected.

**Cause,** by reading. A client does not know that a host is draining, so it has requests in flight there when the host stops. It repeats them elsewhere.
While one attempt is unanswered, it reports another's refusal as `outcome_unknown`, even one that the cell has stored and that is therefore final.

**No fix was tried,** because it was found within an hour of the release. The reply would have to say that a refusal is stored, or clients would have to leave a draining host.

**Test.** `stored_refusal_is_reported_after_its_satellite_stops` is expected to fail. It runs the client against a mock satellite, which a fix must give the new reply.
