# A repeat from another session or at another hash cost revived a recovery code (feed-9, ops-8)

**Found by** a model tester of feeds and accounts (the session), and one of the operator's tools (the cost).

**Symptom.** The repeat of a code request restored its ended code, and ended the current one. After a change of `password_hash`, the repeat of a recovery got 401.
The tests also showed an old password change applied again, and a refused one accepted.

**Cause.** A write with a password is identified by its key, its session and an Argon2id output at the configured cost. Two of these are no part of the request.

**Fix.** The first request with a key stores its session and cost as a result (`PinHashInputs`), and every copy uses those. The identity keeps its formula, so the results of 0.6.0 still match.
A closed session's refusal is no longer stored, because another session would inherit it. A refused recovery asks for the stored hash, and tries its cost if the salt is its own.

A repeat is recognized before the verdict on its password, and any session can now send one. So the handler tests the limit on guesses again after a repeat or conflict.
The key of an accepted code request now gets 409 with a later password.

**Rejected.** One fixed cost for identities would weaken the stored output. Trying every former cost adds a hash to each request for each change of the setting.

**Cost.** One more commit and stored result for each such write with a key. A request that was first sent before the upgrade was finalized has no pinned inputs, and is recognized only from its own session at its own cost.

**Tests.** `accounts::tests::credentials`.

**No bug (feed-12).** A recovery's repeat gets 401 after a password change. That change must lock out whoever knows the used code, so the manual now says so.
