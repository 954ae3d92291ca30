# A copy of a refused write takes effect later

**Open.** Found by model testers of the clients and of request histories, and by the audit, on real processes. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| clients-13 | A deletion got 401 for the password B. The user changed the password to B, and a paused satellite's copy deleted the account. | The cell stores no refusal of a password. | `late_copy_of_a_refused_deletion_deletes_nothing` |
| K8 | The same for a password change. A blocked message is stored after 500 s, or after 1,024 refusals of another account. | `Refusals` is one bounded list for the whole cell. | `late_copy_of_a_refused_password_change_changes_nothing`, `copy_of_a_refused_send_is_refused_after_a_quarter_of_an_hour`, `refusals_of_another_account_evict_no_refusal` |
| history-5 | A write refused as `suspended` succeeds after the reinstatement. | `admit_request` refuses before any command is logged. | `send_that_a_suspension_refused_is_refused_after_the_reinstatement` |
| L6 | A refused direct conversation succeeds once the peer has opened it. | An existing row skips the command that checks refusals. | `refused_direct_conversation_is_refused_after_the_peer_has_opened_it` |
