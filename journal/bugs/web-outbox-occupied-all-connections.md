# Sends to an unreachable cell delayed other sends

A lead of a model tester of the web client, which its fixer reproduced in Chromium.

**Symptom.** With messages queued for 20 groups of an unreachable cell, each of seven posts took 6 to 13 s over HTTP/1.1.

**Cause.** Each target was retried on its own, and held a connection for up to 6 s.

**Fix.** Every retried call joins [the queue](web-retry-queue-hid-new-chat.md) once its cell has been unreachable. From about 20 s after the reconnect, posts took 0.2 s.

**Tests.** Seen to fail without the fix, in tests/browser: "sends to an unreachable cell are repeated one at a time".

The first attempts after a reconnect needed [a second fix](web-reconnect-occupied-all-connections.md).
