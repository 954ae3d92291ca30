# After one pause, the read window refused reads on a fast link

clients13-1, a regression of [the read window](late-replies-kept-a-downlink-full.md). Found by a model tester of the clients.

**Symptom.** Reads took 292 ms on a link without a bandwidth limit. After one pause of 2.3 s, 1,193 of 7,000 got `overloaded`, up to the end of the run.

**Cause.** One late result started the window. The latency that resized it included propagation, which a smaller window does not lower, and each delayed read extended it.

**Fix.** After a late result, the client pings that connection. The window starts only if late results still arrive ahead of the pong 500 ms after it was due.
The pong's delay above the shortest round trip also bounds the latency that resizes the window, so it grows while the link has no queue.

The tester's four runs had no late failure. Nor had one with near and far reads, and one with 1,500 concurrent readers and five pauses.
The three runs of the original bug still recovered, about 10 s later than with the first fix.

**Test.** `late_replies_of_an_overloaded_cell_limit_no_reads_on_a_fast_link` fails without the fix. The mock's pong now waits for the link, as its replies do.

**Cost.** One ping in flight on a connection while its results are late or the window applies.
