# A copy of a refused write took effect later

Found by model testers of the clients and of request histories, and by the audit, on real processes. Each test failed before its fix.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| clients-13, K8 | A deletion got 401 for the password B. The user changed the password to B, and a paused satellite's copy deleted the account. Likewise for a password change. | The cell stored no refusal of a password. | It does. The identity has an Argon2id hash of the password, so the same key with a corrected password still works. | `late_copy_of_a_refused_deletion_deletes_nothing`, `late_copy_of_a_refused_password_change_changes_nothing` |
| K8 | A blocked message was stored after 500 s, or after 1,024 refusals of any account. | Refusals were in a bounded table. | They are [stored results](../stored-results.md). | `copy_of_a_refused_send_is_refused_after_a_quarter_of_an_hour`, `refusals_of_another_account_evict_no_refusal` |
| L6 | A refused direct conversation succeeded once the peer had opened it. | An existing row skipped the command that checks refusals. | The command is always proposed. | `refused_direct_conversation_is_refused_after_the_peer_has_opened_it` |

A first fix of K8 gave each account its own 1,024 refusals. That only moved the limit, and the stored results replaced it.

**Cost.** One more Argon2id hash for each deletion and password change. Opening an existing direct conversation takes a commit.
