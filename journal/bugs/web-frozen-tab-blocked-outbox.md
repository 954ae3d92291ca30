# A frozen tab stopped the other tabs' sends

Found by a model tester of the web client, in Chromium on real processes. web7-4.

**Symptom.** Posts stayed at "Sending…" for as long as another tab was frozen.

**Cause.** The frozen tab kept the target's Web Lock. It could keep the lock of the retry queue too.

**Fix.** The outbox has no lock. Every tab may send the oldest entry of a target, since its key makes that safe, and an entry is removed only after its acknowledgement. Retry stores the replacement key in advance, so all tabs use the same one. The queue's lock only saves connections, and is broken after 10 s.

**Tests.** Seen to fail without the fix, in tests/browser: "a tab sends the posts of a frozen tab, and its own". The tester's script passes.

**Cost.** Other tabs join in 3 s after a change of the outbox, so each may repeat a slow send. A closed tab's entry waits up to that long.
