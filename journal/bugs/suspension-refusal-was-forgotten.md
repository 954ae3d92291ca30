# A write that a suspension refused succeeded after the reinstatement

history-5. Found by a model tester of request histories, on real processes.

**Symptom.** A message, a reply and a follow got 403 `suspended`. After `zimra suspend --undo`, the same requests got 201, 201 and 204.

**Cause.** `admit_request` refused before any command was proposed, so no cell stored the refusal.

**Fix.** The account's own cell stores it as a [result](../stored-results.md), within the account's rate limit. A suspension also refuses the repeat of a
write that was accepted before it. To refuse that for good would make the application send a duplicate under a new key. So after the reinstatement a
stored refusal holds only if the write's target does not know the key.

Deletions, revocations, read positions and direct conversations needed [a second fix](applied-write-refused-after-a-suspension.md).

**Tests.** `send_that_a_suspension_refused_is_refused_after_the_reinstatement` failed before. `reinstatement_restores_the_first_result_of_every_write`
covers the accepted repeats.

**Cost.** A suspended account's write takes a commit, and gets 429 beyond its rate limit.
