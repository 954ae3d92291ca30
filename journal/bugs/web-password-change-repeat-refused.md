# A repeated password change was refused

web-10. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** After a lost reply, submitting again said that the current password was wrong.

**Cause.** Each submission had a new idempotency key, so it was checked against the new password.

**Fix.** The page keeps the key while the fields are equal and the outcome is unknown.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: "a password change whose reply was lost succeeds on repeat".
