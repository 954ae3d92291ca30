# Sends to an unreachable cell delayed other sends

A lead of a model tester of the web client, which its fixer reproduced in Chromium.

**Symptom.** With messages queued for 20 groups of an unreachable cell, each of seven posts took 6 to 13 s over HTTP/1.1.

**Cause.** Each target was retried on its own, and held a connection for up to 6 s.

**Fix.** Every retried call joins [the queue](web-retry-queue-hid-new-chat.md) once its cell has been unreachable. From about 20 s after the reconnect, posts took 0.2 s.

**Tests.** Seen to fail without the fix, in tests/browser: "sends to an unreachable cell are repeated one at a time".

**Open.** After a reconnect or a page load, the first attempts still run at once: the first two posts took 5.3 and 13.5 s. Ids do not name their cell, so queueing those attempts would put a queued message to a healthy cell behind all others, 3.5 s for each. The test "expected failure: a reconnect leaves a connection free" shows it.
