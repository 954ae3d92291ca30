# A repeat has another result, or a second effect

**Open.** Found by model testers of the clients and of upgrades on real processes; K9 by the audit; L5 and parts of L6 by reading. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| clients-2 | One hedged sign-in opens two sessions, which can sign a device out. | Each execution draws its own token secret, and ignores the key. | `repeated_sign_in_opens_one_session` |
| L5 | A late `OpenSession` lists a revoked session again, under a new id. | It is deduplicated only against live sessions. | `late_copy_of_the_call_of_a_sign_in_restores_no_revoked_session` |
| K9 | A late copy undoes a block after 16,384 writes, or a removal after 1,024 changes. | `RecentWrites` takes a forgotten key for a new one. | `late_copy_of_an_unblock_undoes_no_block_after_many_writes`, `late_copy_of_an_addition_undoes_no_removal_after_many_changes` |
| clients-3 | A reused key with another `current_password` gets 204 and changes nothing. | The fingerprint covers only the new password. | `password_change_with_a_reused_key_and_another_current_password_conflicts` |
| operator-9, L6 | A repeat gets 409 or 400 after the upgrade from 0.3.0, or after a change of `[password_hash]`. | The fingerprint depends on the Unicode form and the cost. Names are validated before the key is looked up. | `password_change_that_was_stored_without_normalization_can_be_repeated`, `password_change_can_be_repeated_after_a_change_of_the_hash_cost`, `name_that_was_stored_without_validation_can_be_repeated` |
| L6 | A concurrent copy of a group creation gets 429. A throttled source's repeated sign-up gets 409. | A copy is a repeat only after the first has committed. `repeat_sign_up` maps `RateLimited` to `HandleTaken`. | `concurrent_copies_of_a_group_creation_take_one_token_of_the_rate_limit`, `repeated_sign_up_of_a_throttled_source_is_not_refused_for_good` |
