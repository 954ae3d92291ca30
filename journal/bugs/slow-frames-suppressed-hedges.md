# Slow frames suppressed hedges and failovers (core10-2, core10-4)

**Found by** a model tester of [the fix for slow frames](slow-frame-looked-like-silence.md), which had caused both.

| Symptom | Cause | Fix |
|---|---|---|
| At 1 Mbit/s, one 16 KB message to 40 streams failed 16 of 40 posts of another account. | A frame counted as service after 50 ms, but as blocking only after 250 ms. A series of frames between the two permitted no hedge. | A request counts as blocked whenever slow frames are what keeps its satellite from counting as stalled. |
| With one satellite's connection at 8 kB/s, events lagged 13 s, and 6% of feed reads failed. | The client never left a connection that made progress. | It closes one when a hedge has brought a large reply over four times as fast, which a shared link cannot do. |

The tester's scripts now fail no request, and events lag at most 3.5 s.

**A failed attempt.** Only suspecting the slow satellite left a lag of 15 s: each reply that it had still queued ended the suspicion.

**Tests.** `burst_of_slow_events_fails_no_write` and `slow_connection_is_left_only_if_another_carries_a_large_reply_faster`.

**Cost.** The slow satellite answers a probe on a new connection, so the client returns to it about every 3 s, and requests take about 1 s.
