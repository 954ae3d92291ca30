# A repeat had another result

Found by model testers of the clients and of upgrades on real processes; L6 partly by reading. Each test failed before its fix.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| clients-3 | A reused key with another `current_password` got 204 and changed nothing. | The fingerprint covered only the new password. | It covers both. | `password_change_with_a_reused_key_and_another_current_password_conflicts` |
| operator-9, L6 | A repeated password change got 409 after the upgrade from 0.3.0, or after a change of `[password_hash]`. | The fingerprint depends on the Unicode form and the cost. | A conflict is tried again in the earlier formats, and at the cost of the stored hash. | `password_change_that_was_stored_without_normalization_can_be_repeated`, `password_change_can_be_repeated_after_a_change_of_the_hash_cost` |
| operator-9 | A repeat with a name that 0.3.0 had accepted got 400. | Names were validated before the key was looked up. | Only a new write is validated. | `name_that_was_stored_without_validation_can_be_repeated`, `title_that_was_stored_without_validation_can_be_repeated` |
| L6 | A concurrent copy of a group creation got 429. | A copy is a repeat only after the first has committed. | A refusal first waits for the commands in flight. | `concurrent_copies_of_a_group_creation_take_one_token_of_the_rate_limit` |
| L6 | A throttled source's repeated sign-up got 409. | `RateLimited` was mapped to `HandleTaken`. | It gets 429, unless the handle was free during the request. | `repeated_sign_up_of_a_throttled_source_is_not_refused_for_good` |
| L6 | A repeated password change got 409 if both the cost and the password had changed since. | The cost was stored only with the hash. | The cell keeps the costs of replaced hashes, and tries those too. | `password_change_can_be_repeated_after_another_one_at_a_new_cost` |

**Cost.** Three more Argon2id hashes for each cost that was ever configured, for a password change with a reused key, which counts as a wrong password. A throttled source gets 429 instead of 409 for a taken handle.
