# With a full storage, a refused message blocked its conversation

clients9-6. Found by a model tester of the clients.

**Symptom.** It stayed at "Sending…" without Retry or Discard, and the next message was not sent.

**Cause.** Storing the refusal threw `QuotaExceededError`, which ended the conversation's send loop.

**Fix.** A changed entry that does not fit stays in memory. After a reload it is sent again with its key, and refused again.

**Test.** "refusals are shown although the storage is full" failed before.
