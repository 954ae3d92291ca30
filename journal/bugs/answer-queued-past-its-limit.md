# An answer left too late for queues that had grown

K37. Found by the load simulator.

**Symptom.** In about one of 16 seeds of `host-overload`, a write of the overload's first second had no answer for 2.0-2.13 s.

**Cause.** A request's deadline allowed for the queue delay at its arrival, when the overload had not yet been measured. Its answer then waited in the grown queue.

**Fix.** A write is answered with `outcome_unknown` as soon as the current queue delay requires it.

**Cost.** A timer for each write.

**Test.** `write_is_answered_earlier_if_the_queues_grow_after_it_has_arrived` fails without the fix.
