# A refused message left no sign outside its chat

web-6. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** A queued group message was refused after its writer's removal, and only that chat showed it.

**Cause.** Only the transcript read the outbox.

**Fix.** A refusal shows a toast, marks the conversation's row and counts in the badge, until it is retried or discarded.

**Tests.** Seen to fail without the fix, in tests/browser/input.test.js: "the list of chats shows that a queued message was refused".
