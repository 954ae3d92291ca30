# A failover during a send let an unreachable cell fail the whole list

Half of K22, found by the audit.

**Symptom.** A list without `allow_unresolved=true` got 503 if the caller's cell had failed over during a send to a cell that then lost its quorum.

**Cause.** A send was acknowledged with only an [intent](../send-intents.md) in the sender's cell. Its number existed only in the other cell, so any integer could be lower than the acknowledged one.

**Fix.** The sender's cell commits the row before the acknowledgement, and no send opens an intent. Adding only the commit would not do: an unanswered send's intent fails the list too.
The intents that an upgrade finds are still resolved. An earlier attempt was rejected for its latency.

**Test.** `default_list_is_answered_after_a_failover_during_a_send` failed before. The audit's outage probe now requires the list, where it expected the 503.

**Cost.** A send to another cell takes two commits in series, and one command fewer. When both designs were measured, that raised the local p50 from 20 to 24 ms, and the p99 from 54-60 to 65-68 ms,
which misses the scenarios' limit of 60 ms. It was not measured again.

| Simulator, failing seeds | Before | After |
|---|--:|--:|
| Random faults, of 1,500 | 1 | 0 |
| `owner-power-loss`, of 24 | 2 | 3 |
| `successor-power-loss`, of 24 | 1 | 1 |
| `host-overload`, of 24 | 8 | 9 |

**Changed tests.** Those of open intents now commit one as 0.4.0 did. `refused_send_closes_its_intent` could no longer fail, and was deleted. The simulator's deliberate defect drops the sender's view.
