# Event streams left no room for a request on an HTTP/2 connection

A part of clients12-3. A model tester of the clients saw it once, with Node.js.

**Symptom.** With 200 event streams on one connection, a post had no answer, although an account may have 1,024 streams.

**Cause.** The terminal announced hyper's default of 200 concurrent streams, so the client waited for one to end.

**Fix.** The limit is twice that of an account. A proxy that carries several accounts must still open another connection at the announced limit, as with any HTTP/2 server.

**Test.** `request_is_answered_beside_all_event_streams_of_an_account_on_one_connection` fails without the fix.

**Cost.** One connection can hold the buffers that took ten before.
