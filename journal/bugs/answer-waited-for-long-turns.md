# A write's deadline did not allow for long turns

K34. Found by `saturation.toml` on the `dev` profile with two cores.

**Symptom.** `outcome_unknown` arrived after 2.0-2.7 s.

**Cause.** A write waits one turn before it is read, its timer is late by another, and its answer leaves at the end of a third. The deadline allowed for twice the
mean lag, but single turns took 300-700 ms.

**Fix.** It allows for three times the recent peak, up to 1 s. A peak needs two successive late turns, so one pause has no effect. In a pair of simultaneous runs,
a first form of this lowered the late writes from 1,250 to 146.

**Cost.** Such a worker gives up on a write earlier, and its client retries.

**Test.** `write_is_answered_within_two_seconds_although_turns_are_long` fails without the fix.
