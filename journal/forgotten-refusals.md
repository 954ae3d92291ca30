# A copy of a refused write takes effect later

Found by model testers of the clients and of request histories, and by the audit, on real processes.

## Fixed

| Id | Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|---|
| clients-13, K8 | A deletion got 401 for the password B. The user changed the password to B, and a paused satellite's copy deleted the account. Likewise for a password change. | The cell stored no refusal of a password. | Both are a `KeyedWrite`. Its identity has an Argon2id hash of the password, so the same key with a corrected password still works. A rate limit is not stored. | `late_copy_of_a_refused_deletion_deletes_nothing`, `late_copy_of_a_refused_password_change_changes_nothing` |
| K8 | A blocked message was stored after 1,024 refusals of another account. | The limit was the cell's. | From the rules of 0.5.0 it is each account's. | `refusals_of_another_account_evict_no_refusal` |

**Cost.** One more Argon2id hash for each deletion and password change. A cell can hold all its refusals of 500 s, up to 1,024 for each account.

## Open

Each test asserts the promise and is expected to fail. No fix was built.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K8 | A blocked message's copy is stored after 500 s. | Refusals expire. | `copy_of_a_refused_send_is_refused_after_a_quarter_of_an_hour` |
| history-5 | A write refused as `suspended` succeeds after the reinstatement. | `admit_request` refuses before the key is looked up, which may take another cell. Storing that refusal would also refuse the later repeats of a write that was accepted before the suspension. | `send_that_a_suspension_refused_is_refused_after_the_reinstatement` |
| L6 | A refused direct conversation succeeds once the peer has opened it. | An existing row skips the command that checks refusals. | `refused_direct_conversation_is_refused_after_the_peer_has_opened_it` |
