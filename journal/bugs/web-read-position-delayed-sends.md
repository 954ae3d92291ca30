# Queued messages waited for the peer's cell

Found by a model tester of the web client, in Chromium on real processes. web7-3b.

**Symptom.** Eight queued messages to a healthy cell took 33 s.

**Cause.** Each waited for a read of its conversation, which gets 503 after 4 s if the peer's cell is unreachable.

**Fix.** Only the first message of a backlog reads the position, because each send gives it for the next. That read is cancelled after 1.5 s, and the position from the event stream replaces it. Dropping the read would count messages that another device read during the outage as unread.

**Tests.** Seen to fail without the fix, in tests/browser: "queued messages do not wait for the peer's cell". The tester's script measures 3.6 s, with the reconnect.

**Cost.** The first message still waits 1.5 s. If the stream is behind then, messages that were read elsewhere count as unread until shown.
