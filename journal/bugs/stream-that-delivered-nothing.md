# An event stream delivered nothing after frame loss

K19. Seen once by a model developer, in a test, during an [experiment](../tuning-constants.md) that was then dropped. Very probably no bug of the product.

**Symptom.** It returned when an unrelated fix made an account deletion 1 ms longer:
`messages_become_tombstones_in_every_conversation_despite_failovers` counted 0 of 1,808 events. The first report names no test, so that they are the same is an inference.

**Cause.** The shift changed which frames were lost. The stream ended with `unavailable`, as it does when its polls time out. A client then resumes from its cursor,
but the test neither read the error nor resumed.

**Fix.** The test resumes once, and only after `unavailable`. It still requires exactly 1,808 events, with the same faults and seeds.

**Failed attempt.** Sending a sender's own notice with the bulk notices, as the experiment did, failed none of the messaging tests.
