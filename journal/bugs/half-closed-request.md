# A half-closed request got no reply

user-4. Found by a model tester of the HTTP API.

**Symptom.** A client that sent a complete post and then `shutdown(SHUT_WR)` got no reply, and nothing was stored.

**Cause.** By default, hyper takes the end of the input during a request for a disconnection.

**Fix.** It permits a half-close. That alone would keep a closed event stream until a keep-alive fails, so the connection still watches for the end of the input during event streams. The cost is that an abandoned HTTP/1 request runs until its reply or timeout.

**Tests.** `half_closed_request_is_answered` fails without the fix. `event_stream_ends_when_its_client_closes` guards the streams.
