# A wrong wall clock erased a mute (record-2, chat-11)

**Found by** two model testers, with `zimra fault clock-step`.

**Symptom.** While a holder's clock was ahead, an acknowledged mute was lost, and any other setting of a row erased its earlier mute.

**Cause.** `UpdateRow` dropped each `muted_until` up to the holder's wall time.

**Fix.** The command has the time 0, so only an unmute removes the value. That needs no new rules. Reads compare it with their own clock, as before.

**Cost.** An expired mute keeps its entry until the next unmute.

**Test.** `clock_that_is_ahead_ends_no_mute`.
