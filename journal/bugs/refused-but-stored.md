# A refused request had stored its write

Found by a model tester of the clients and a model reviewer, on real processes. Each test failed before its fix.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| clients-1 | 401 at a handoff, and the write is stored. | The request runs again on the next holder, where its token is revoked. | After an interrupted execution, `unauthenticated` and `suspended` become `outcome_unknown`. | `write_that_is_refused_after_an_interrupted_execution_has_an_unknown_outcome` |
| review 5 | A stored profile change gets 404 during a suspension. | The reply is read after the commit, as others see it. | An error of that read becomes `outcome_unknown`, as does that of any step after a new conversation, a change to a group or a deletion. | `profile_update_that_races_with_a_suspension_is_not_both_stored_and_refused` |
| clients-8 | During a deletion, a wrong password gets 204 and a sign-in 404. | `delete_account` accepted any session of a deleted account. | From the rules of 0.5.0, both get 401. | `wrong_password_is_refused_while_another_session_deletes_the_account`, `sign_in_that_races_with_the_deletion_succeeds_or_has_invalid_credentials` |

Other refusals after an interrupted execution stay final, because they follow the lookup of the key, which the client adds to every write.
Converting them too would give retry signals at every handoff.

**Cost.** A write that a handoff interrupts while its session is revoked gets 503 even if nothing was stored.
