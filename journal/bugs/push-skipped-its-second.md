# A message was pushed without its second

api-16. Found by a model tester of the HTTP API.

**Symptom.** A message that followed another by 0.8 s was pushed at once, also to sessions with a stream.

**Cause.** An account had one timer and one position for all its messages.

**Fix.** `Pending` is a session's list of arrivals, each with its source, numbers and due time. They merge only after their wait. A message that a push has already counted causes no further one.

**Cost.** A task and a build for each subscribed session, of which an account has up to four, instead of one for the account.

**Tests.** Seen to fail without the fix: `each_message_waits_for_its_own_second`.
