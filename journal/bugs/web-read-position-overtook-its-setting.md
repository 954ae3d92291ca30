# A read position overtook the end of its sharing

fix3b-1. Found by a model tester of the web client. 0.6.0 has it too.

**Symptom.** A user switched off the sharing of read positions during an outage, and read a message after it. The peer saw "Read".

**Cause.** Positions were sent at once, while the setting waited in the outbox's backoff.

**Fix.** Each attempt of a batch of positions checks [`isBlocked`](../web-client.md#one-outbox-for-all-writes), and waits while that change is unsent.

**Test.** Seen to fail without the fix, in `ordering.test.js`: "a read position follows the end of its sharing".

**Cost.** Delivery positions wait too. Positions are in memory, so a page that closes meanwhile does not report them.
