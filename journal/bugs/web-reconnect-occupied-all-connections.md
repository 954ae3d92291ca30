# After a reconnect, the outbox occupied all connections

Noticed by a model developer while fixing [the retries](web-outbox-occupied-all-connections.md).

**Symptom.** With messages queued for 20 groups of an unreachable cell, the first two posts after a reconnect took 5.3 and 13.5 s over HTTP/1.1.

**Cause.** The first attempts of all targets ran at once, and a browser has six connections.

**Fix.** They take turns on three locks that all tabs share. With the retry queue and the event stream, one connection stays free. The first attempt of what the user has just written needs no lock.

**Test.** "a reconnect leaves a connection free" failed before.

**Cost.** A backlog is sent to three targets at a time instead of five, or of all with HTTP/2. Ids do not name their cell, so a queued message can wait behind those for an unreachable one.
