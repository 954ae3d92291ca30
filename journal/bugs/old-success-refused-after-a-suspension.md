# The repeat of a deletion that 0.4.0 applied is refused after a suspension (open)

state10-3. Found by a model tester of stored state, on real processes.

**Symptom.** 0.4.0 applies a deletion or opens a direct conversation. After the upgrade, it is repeated during a suspension and again after it. That gets 403 "use a new key". A new key succeeds without effect.

**Cause.** 0.4.0 stored nothing of the keys of these writes.

**Why no fix exists.** The state is the same whether this key applied the write, or another did and the suspension refused this key's first copy. The first history needs a success, and the second a refusal.

**Test.** `write_without_a_stored_success_is_recognized_after_a_suspension` is expected to fail.
