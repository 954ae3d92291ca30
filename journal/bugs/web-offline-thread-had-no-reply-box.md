# A thread had no reply box without a terminal

web-18. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** It showed "Loading…", and its draft could not be reached.

**Cause.** The box was hidden until the post loaded.

**Fix.** It is hidden only once the post is known to be gone.

**Tests.** Seen to fail without the fix, in tests/browser/input.test.js: "a thread takes a reply without a terminal".
