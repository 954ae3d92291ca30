# The link's scheduler made writes late, and failed downloads at handoffs

Regressions of the [scheduler](../link-scheduler.md) and of the search among lost satellites, before any release.

| Found by | Symptom | Cause | Fix and test |
|---|---|---|---|
| A load test of a reconnect | With a raised client timeout, thousands of writes had their first answer just after 2 s | A burst waits for the window to grow, and `elapsed_ms` was encoded before that wait | The wait is added when the first fragment leaves. **That [does not remove](../first-window-of-the-link.md) the late writes.** `write_that_has_waited_for_the_window_carries_that_time` |
| A model tester of the fix | At 64 kbit/s, the last 4 or 5 of 24 downloads got 503 | Only four transmissions could extend a deadline, and each handoff used one | Only retry signals count. `downloads_that_wait_for_the_link_outlast_several_connections` |
| A test that failed under load | A sign-up counted twice in its limit | Its hedge no longer waited for a slow handshake, and both attempts were then sent | The first transmission drops the waiting attempts. `sign_in_that_waits_for_several_handshakes_is_transmitted_once` |

**Open.** The window still follows the traffic that it has seen, so a burst on a fast link waits for several round trips. All replies over 20 KiB share one lane, in which accounts take turns by whole frames (`tests/known_bugs/run link-2`).
