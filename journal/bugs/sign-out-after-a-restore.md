# After a restore, a sign-out left the token valid

operator3-1. Found by a model tester of the operator's tools. It is a regression of values-that-survived-a-restore.md, and was never released.

**Symptom.** `DELETE /sessions/{id}` with the id of the device's own sign-in got 404 after a restore, and after the upgrade of a cluster that 0.4.0 had restored. That upgrade also expired 0.4.0's message cursors.

**Cause.** A revocation required the current generation in the id. A token keeps the id of its sign-in, and 0.4.0 put no generation in session ids or message cursors.

**Fix.** The id in the caller's own token always names its session, which the secret proves. `mark-restored` sets a flag bit in the generation, and only such a generation goes into session ids and expires cursors that name no conversation.

**Cost.** Until its next restore, a cluster that 0.4.0 restored accepts session ids and message cursors from before that restore, as 0.4.0 did. They have the same bytes as those issued after it.

**Tests.** `device_in_the_backup_signs_out_after_a_restore` and `generation_of_version_0_4_0_keeps_its_session_ids_and_message_cursors` fail without the fix.
