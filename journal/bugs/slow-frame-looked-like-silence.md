# A slow frame of under 64 KiB looked like a silent satellite

clients9-1 and clients9-2. Found by a model tester of the clients, with a throttling proxy.

**Symptom.** At 128 kbit/s, a stream delivered none of four long messages in 60 s, over 30 connections. At 256 kbit/s, a page of 52 KB was sent three times and got 503, as did another account's posts.

**Cause.** [The first fix](large-reply-was-hedged.md) saw progress only after 64 KiB of a frame, and only in whole TLS records. The pong and the answer to a probe waited behind the frame.

**Fix.** Any further bytes of a frame or TLS record count as a pong. Once that frame has taken 50 ms, they count as the answer to a probe too. A faster one does not, because a satellite that is cut off can
still send events. The stream took 4.1 s on one connection, and the page was sent once.

**Tests.** `stream_delivers_an_event_that_takes_longer_than_the_ping_timeout` timed out before. `events_that_span_two_reads_keep_no_write_on_a_satellite_that_is_cut_off` guards the failover.

**Cost.** If only one satellite's connection is slow, the client [leaves it](slow-frames-suppressed-hedges.md) only after a hedge has brought a large reply, instead of after 600 ms. The requests behind the frame [are hedged](write-waited-behind-a-page.md) after half of their timeout.
