# Lost frames stalled an archive repair for minutes

Found by `history_matches_a_model_under_random_faults`, when the records of sign-ins changed the course of its seed 7.

**Symptom.** An emptied holder was still empty 110 s after the last fault.

**Cause, by reading.** A repair doubles its timeout, up to 160 s, for a slow link. A lost frame doubled it too, and nothing lowered it, so each further loss stalled the repair for longer.

**Fix.** After a copy, the timeout is twice that copy's duration, and at least the initial one. The test passes with that change alone.
