# Three wrong signals between satellites and clients

K40. Found by a model auditor by reading.

| Symptom | Fix | Test, which fails without it |
|---|---|---|
| A cut-off satellite on a saturated machine answered `overloaded`, which keeps clients on it. | Congestion counts as a sign of service only while calls to the home cell are answered. A request without a home cell needs a read lease. | `cut_off_satellite_on_a_saturated_machine_refuses_requests_as_unavailable` |
| A peer that answered `NotHolder` was still tried last for 3 s. | The answer clears the mark if its attempt was sent after the timeout. An older one proves nothing, because a satellite that receives nothing returns its calls when it resigns. | `not_holder_for_an_attempt_after_a_timeout_shows_that_the_owner_is_responsive` |
| A forwarded request that expired behind one with a later deadline was started. | It is refused. | `task_that_expires_behind_one_with_a_later_deadline_is_refused` |

**Cost.** A call stores the time of each attempt.
