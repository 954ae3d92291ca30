# An early refusal reset the connection

clients-11, user-3. Found by two model testers of the HTTP API.

**Symptom.** Behind nginx, a few large requests without a token gave every user 502 for 10 s. Directly, a large body got `EPIPE` instead of 413, and the request after a 401 failed.

**Cause.** The terminal answered before it had read the body, and closed the socket with unread input, which sends a reset. The reply did not announce the close.

**Fix.** Such a reply has `Connection: close`. The terminal closes its output, and discards input until the client closes. Meanwhile the connection counts as idle, so it expires and can be evicted. Reading the body in the background instead was rejected: a client that stops sending at the reply and waits for the close would hang. The cost is a new connection after any HTTP/1 request whose body was not read, even a short one.

**Tests.** `refusal_before_the_body_is_read_announces_the_close_and_causes_no_reset` fails without the fix.
