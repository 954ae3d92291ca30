# An acknowledged post left the screen

web8-3. Found by a model tester of the web client. A regression that was never released.

**Symptom.** A post was absent from its acknowledgement until the next load. If the connection failed in between, it looked lost.

**Cause.** The outbox dropped its entry at once, and feeds and threads show only what a load returns.

**Fix.** The screen keeps the pending element until a refresh that started after the acknowledgement has ended.
That alone failed "a late acknowledgement does not show a deleted post", so the screen also reads the post, and drops the element on 404.

**Tests.** "a sent post stays until the feed has it", and the same for a thread, failed before.

**Cost.** One more read for each post. Without a connection, the stored post still says "Sending…".
