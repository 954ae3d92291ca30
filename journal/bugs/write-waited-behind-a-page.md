# One slow page failed the writes of other accounts

The rest of clients-7. Found by a model tester of the clients.

**Symptom.** During one read of 3.3 MB, 8 of another account's 60 posts got `outcome_unknown` at 10 Mbit/s, and 35 at 5 Mbit/s.

**Cause.** Their answers waited behind the page on the same connection, and its parts suppressed every hedge.

**Fix.** A request that has spent half of its timeout behind a frame of over 250 ms is hedged through another satellite, without a failover. A read is hedged only if a frame was already
arriving when it was sent, because the slow frame may otherwise be its own reply. No post failed at 10 or 5 Mbit/s, in one run each.
Interleaved fragments were not built: they cannot pass the bytes that a socket or a proxy has already taken.

**Tests.** `page_that_takes_seconds_on_its_link_fails_no_write` failed before. `read_is_hedged_only_behind_a_slow_frame_that_is_not_its_own_reply` is new.

**Cost.** Such a write takes about 1 s, a handshake and a forwarded copy. By reading, a link that many faster frames saturate gets no hedge.
