# A sign-out without a terminal left the token valid

K27. Found by a model, by reading the code.

**Symptom.** The session stayed valid after a sign-out during an outage or a suspension.

**Cause.** The revocation was sent once, because repeating it needed the token, which must leave the device at once (web-client.md). A suspended account's revocation got 403.

**Fix.** The browser stores a revocation token, whose secret is the hash of the real one, and every page repeats the revocation until it is acknowledged. Satellites already store that hash, and accept it only for revoking that session. Storing the token itself was rejected: the next user of the device could read it. The cost is that whoever reads a satellite's data and has the id key can revoke sessions.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: "a sign-out without a terminal revokes the token later".
