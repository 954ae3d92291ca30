# A holder with a full link asked for no check

**Found by** `holder_whose_link_is_full_passes_its_cell_on`, after [another fix](stall-passed-for-a-slow-link.md) had shifted its timing.

**Symptom.** At 300,000 bytes a second, a holder failed 268 of about 320 writes and kept its cell.

**Cause.** It sized the check's bursts by what it sent in the 400 ms after its heartbeats had begun to queue. Admission had paused by then, so the size was too small for a check,
or the lease ended during the sample.

**Fix.** The size comes from what the whole satellite sent just before, and the request leaves at once.

**Test.** That test, unchanged. On an intermediate build, of 16 rates from 110,000 to 330,000 bytes a second, 15 pass the cell on after 56 to 141 failed writes. In the traced runs, an election usually moves it before any check has ended.

**Open.** At 310,000 the holder is told that its link is slow, but still holds the cell 8 s after the throttle began. I did not trace that, or run that rate before these changes.
