# Hedges kept a slow uplink full

clients12-2. Found by a model tester of the clients, with a proxy and with a kernel shaper. [The link's scheduler](link-had-no-scheduler.md) has since replaced this fix, and closed the open part.

**Symptom.** Posts of 8 KB used half of a terminal's uplink of 128 kbit/s. After one stall of 1.5 s, every post got `outcome_unknown` for the remaining 50 s.

**Cause.** A request that is still being sent looks like a stalled satellite, because the probe waits behind it. So it got two further copies, which made the next one late too.

**Fix.** If a write of over 1 KiB times out without any answer, and its result then arrives over 2 s after its start, its copies have waited for a shared link. The client hedges no such write for 10 s.
If only one connection is slow, a hedge wins and nothing changes. Small requests are still hedged, and their success moves the large ones too.
This [caused a regression](stall-suspended-hedges.md) on fast links.

In the tester's three runs with a stall or a burst, no post failed later than 10 s after it. `burst_of_large_writes_ends_on_a_half_used_link` fails without the fix.

**Cost.** During those 10 s, a client that sends only large writes leaves a silent satellite at its ping timeout, and one that is cut off only afterwards.

**Open.** Each repeat of a write is sent whole. At 128 kbit/s, three simultaneous posts of 16 KB took up to 18 s (27 s before), and 15 of another account's 44 posts failed. At 64 kbit/s, such a post takes over 2 s:
it was stored once, but not acknowledged in 10 attempts. `write_whose_upload_outlasts_its_timeout_is_acknowledged_at_a_repeat` is expected to fail.

A longer timeout breaks the promise of an answer within 2 s. Giving a repeat the late result of an earlier attempt can return a text that was deleted in between.
A fix needs a request that names the write by its key and a hash of its text. It was not built.
