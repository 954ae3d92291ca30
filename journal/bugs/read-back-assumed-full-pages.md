# The read-back assumed full pages

**Symptom.** After a region reconnected on lossy links while an owner failed, 150 acknowledged writes were `UnverifiedWrite`. That run's scenario and history were not kept.

**Reproduction.** The `dev` profile, 1,000 sessions on two terminals, 2% loss, posts of 3 KB, full feed pages and 70% far conversations. The region reconnects with ten queued
writes a session, its owner loses power, and three of the four planes are then paused for 15 s. Version 0.5.0 left 127 of 15,651 writes unverified, and reported no lost one.
Three earlier tries found none: with only the reconnect and the failure, with a slow disk as well, and with few far conversations. A page must time out, after 10 s, while a slow frame arrives.

**Cause.** The client then [shortens that session's pages](slow-page-never-loaded.md) for 60 s, and the final reads use the same session. In the three printed counterexamples,
the last read returned 13 messages, a quarter of a history page, and ended just before the unverified one. The read-back went on as if the page had been full. I did not look at the other 124.

**Fix.** The read-back continues after the last message that a page returned. The settled reads of lists and feeds had the same assumption, which made them judge less, and now follow their cursors.
The checker's rule is unchanged. The same scenario then read back all 15,405 writes, in one run. `short_pages_cover_every_sequence_number` tests the paging.

An error that is no retry signal still ends a stream's read-back and fails the run. Its counterexample now shows that read.

## The event that was 178 s late

The same run reported one. `LateDelivery` counted from the message's acknowledgement, including any time for which the device was offline, and the history did not show an outage.
So a long outage followed by the overload would explain the figure, but without the scenario that is a guess. The history now records each resumption of a stream, and the
counterexample says for how long the stream had been open. The same histories violate the rule as before.
