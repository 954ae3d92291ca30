# A holder's fast clock hid a mute

record-10. Found by a model tester that checked its record of requests against the promises.

**Symptom.** While a holder's clock was two days ahead, reads omitted `muted_until`. A client that polls by `since` never got the row again.

**Cause.** The holder omitted a mute that its own clock showed as ended.

**Fix.** A satellite returns the stored time. The terminal omits it once it has passed on the terminal's clock, so the HTTP API is unchanged. Rust programs call `RowStatus::find_mute_end`.

**Rejected.** An end on the cell's clock needs the wall time of the write, so a wrong clock would decide stored state again.

A second reader found that this reached the terminals of 0.6.0 during their upgrade, so it now starts at `upgrade finalize`.

**Cost.** After that, a terminal or Rust client of 0.6.0 showed an ended mute, [until a later fix](finalization-revived-ended-mutes.md). A push still depends on the holder's clock, and the field on the terminal's.

**Tests.** `clock_that_is_ahead_ends_no_mute` now also reads under the wrong clock, and `mute_is_present_only_until_its_end` covers the terminal.
`ended_mute_is_omitted_until_the_finalization_of_an_upgrade` fails without the gate.
