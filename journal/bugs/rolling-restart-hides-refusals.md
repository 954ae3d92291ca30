# A rolling restart turned refusals into retry signals

repeats14-1, found by a model tester on real processes. Versions 0.4.0 and 0.5.0 have it.

**Symptom.** During rolling restarts of three hosts, 29 of 1,391 blocked sends got 503 `outcome_unknown` instead of 403, although a rolling restart is to show users no error.
None of 1,338 permitted sends failed, and no data was affected.

**Cause.** A client does not know that a host is draining, so it has requests in flight there when the host stops. It repeats them elsewhere.
While one attempt was unanswered, it reported another's refusal as `outcome_unknown`, even one that the cell had stored.
The core and the client each inferred finality from the code. The core trusted every refusal of a write with a key, and the client none that depends on state.

| Option | Result |
|---|---|
| Clients leave a draining host | It would not cover a crash. |
| The client adopts the core's rule | That rule holds only while every handler stores every refusal, which nothing enforces. |
| The service marks each refusal of a proposal with a key | Wrong for a post of an account that was deleted in between: its `not_found` is not stored, and the first copy may have been accepted. |
| The state machine marks a refusal where it stores or finds it | Chosen. `Error::is_final` carries it, and the core and the client only read that. |

A refusal by validation is final too. `unauthenticated` and `suspended` are not, because they precede the lookup of the key. An unmarked refusal is
at worst reported as `outcome_unknown`.

**Result.** Twelve blocked senders used four terminals while three hosts were drained and restarted, twice each. Both versions ran at once on a busy machine, the new one as a debug build.

| Sends that got `outcome_unknown` instead of `blocked` | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 0.5.0 | 26 of 574 | 18 of 555 | 15 of 559 |
| With `is_final` | 0 of 586 | 0 of 548 | 0 of 581 |

**Tests.** `stored_refusal_is_reported_after_its_satellite_stops` covers the client, and `messaging/tests/finality.rs` the service.
