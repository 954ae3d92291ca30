# The repeat of a refused deletion got 204

core10-3. Found by a model tester of the core, on real processes.

**Symptom.** The deletion of a message that did not yet exist got 404. Once another key had deleted that message, the repeat got 204. No data changed.

**Cause.** The deletion of a tombstone did not look for a stored refusal.

**Fix.** It does. A stored success takes precedence, because [a suspension](late-call-overrode-a-refusal.md) can add a refusal after it.

**Test.** `refused_deletion_stays_refused_after_another_key_deletes_the_message` failed before.

**Cost.** Like the first deletion, that of a tombstone can need the archive if its key is no fresh UUIDv7.
