# The repeat of an old read position stayed refused after a suspension

Left by a model developer with [the fix for other writes](applied-write-refused-after-a-suspension.md).

**Symptom.** A read position is accepted, and four more follow. It is repeated during a suspension and again after it, which got 403 instead of 204.

**Cause.** The cell kept only the keys of the account's last 4.

**Fix.** A read position stores its success, like a deletion. Deciding by the row's position instead would accept a key that only the suspension had seen.

**Test.** `old_read_position_that_is_repeated_during_a_suspension_succeeds_after_it` failed before.

**Cost.** One record of the archive for each read position that has a key. It is the most frequent write after sends. The effect on throughput was not measured.

**A related lead that breaks no promise.** A write that got `blocked`, and is repeated during a suspension, gets `suspended` with the field `Idempotency-Key` afterwards. The API promises that such a
repeat is refused and changes nothing, and names that code for a write that was not stored. `refused_send_stays_refused_across_a_suspension` shows both.
