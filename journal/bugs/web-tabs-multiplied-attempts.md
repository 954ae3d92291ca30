# Several tabs occupied all connections with sends to an unreachable cell

web8-2. Found by a model tester of the web client. Removing the outbox's lock had caused it, and was never released.

**Cause.** Every tab made its first attempt for every target outside the request queue.

**Fix.** A tab queues all attempts for the entries that it takes over.

**Test.** "a second tab takes over one unsent message at a time" failed without the fix.
