# Unsent text outlived a sign-out and a deletion

web-3. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** It stayed in local storage, and was sent unasked at the next sign-in.

**Cause.** Only a deletion on this device cleared the outbox, and a 401 did not say whether the account was deleted.

**Fix.** Sign out asks, and then discards it. The `detail` of a 401 names a deletion, which discards it too. After another revocation, such as a password change, it stays, because discarding it would lose input. The sign-in screen says which happened.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: the three tests of "unsent text".
