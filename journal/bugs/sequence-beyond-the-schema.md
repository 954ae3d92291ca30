# `after` and `before` took numbers that the schema forbids

K17. Found by Schemathesis, whose hook then hid it.

**Symptom.** 2^63 was accepted, although the schema says `int64`.

**Cause.** They are parsed as `u64`.

**Fix.** Such a number gets 400, and the hook is deleted.

**Tests.** `sequence_number_beyond_the_schema_is_refused` failed without the fix.
