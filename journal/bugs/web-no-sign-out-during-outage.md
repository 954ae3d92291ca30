# No Sign out during an outage or a suspension

web-2. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** The profile showed only "Loading…", so the next person at the device got the account.

**Cause.** The button was part of the editor, which needs `GET /accounts/me`.

**Fix.** It is in the screen's header, which needs no reply.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: "a profile that cannot load has Sign out" and "a suspended user signs out, which revokes the token".
