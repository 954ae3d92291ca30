# A partial request stayed open for 4 minutes

clients-10. Found by a model tester of the clients.

**Symptom.** A connection with incomplete headers, or a silent HTTP/2 client, closed after 240 s instead of 120.

**Cause.** The graceful shutdown got a second idle timeout, meant for buffered output, whether or not there was any.

**Fix.** It ends after 2 s without output, so such a connection closes after 122-124 s. An HTTP/2 reply that is still waiting for flow control then is cut too.

**Tests.** `silent_client_is_disconnected_after_one_idle_timeout` fails without the fix. `buffered_response_outlasts_the_idle_timeout` guards slow readers. Both use a paused clock.
