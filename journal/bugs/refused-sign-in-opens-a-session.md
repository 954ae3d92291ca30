# A refused sign-in opened a session later

terminal4-1. Found by a model tester of refusals, on real processes.

**Symptom.** A sign-in with the password B got 401 while a satellite was paused. The user changed the password to B, and the paused copy opened a session.

**Cause.** A cell stored no refusal of a sign-in.

**Fix.** The [stored result](../stored-results.md) of a sign-in names the account's password at that time, and the key opens no session under another one. To
identify the password that was sent would take a second Argon2id hash for every sign-in, and a fast hash would speed up an offline attack.

A relative: a sign-in for an unknown handle, then a sign-up with the same password. No cell can store that refusal, so the client reports
`outcome_unknown` for it while another attempt is unanswered.

**Tests.** `late_copy_of_a_refused_sign_in_opens_no_session` and `unknown_handle_is_a_refusal_only_if_no_other_attempt_is_unanswered`.

**Cost.** One record for each failed sign-in, which the limit on guesses bounds.
