# One sign-in opened two sessions

clients-2, found by a model tester of the clients on real processes. L5, found by a model tester by reading.

**Symptom.** A hedged sign-in opened a second session, which signed another device out. A late `OpenSession` listed a revoked session again.

**Cause.** Each execution drew its own token secret and ignored the key, and a session was deduplicated only against live ones.

**Fix.** The secret is a hash of the key, of the password's Argon2id output and of a secret from the id key. The session's number is a
[stored result](../stored-results.md), so a repeat returns the same token at any age, even a revoked one. The number of a failed attempt follows from the
secret, so copies of one wrong password count once. A sign-up is promised a fresh token for each retry, so the client gives each call its own key.

**Tests.** `repeated_sign_in_opens_one_session` and `late_copy_of_the_call_of_a_sign_in_restores_no_revoked_session` failed before.

**Cost.** An application must use a new key for each sign-in. Whoever has the id key and a cell's data can compute the token of a sign-in whose key they can guess.
