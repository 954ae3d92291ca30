# A refused request had stored its write

**Open.** Found by a model tester of the clients and a model reviewer, on real processes. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| clients-1 | 401 at a handoff, and the write is stored. | The request runs again on the next holder, where its token is revoked. | `write_that_is_refused_after_an_interrupted_execution_has_an_unknown_outcome` |
| review 5 | A stored profile change gets 404 during a suspension. | The reply is read after the commit, as others see it. | `profile_update_that_races_with_a_suspension_is_stored_only_if_it_succeeds` |
| clients-8 | During a deletion, a wrong password gets 204 and a sign-in 404. | `delete_account` accepts any session of a deleted account. | `wrong_password_is_refused_while_another_session_deletes_the_account`, `sign_in_that_races_with_the_deletion_succeeds_or_has_invalid_credentials` |
