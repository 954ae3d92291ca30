# Every attempt reused a silent connection

api-12. Found by a model tester of the HTTP API, and by a model that compared the code with outside specifications.

**Symptom.** Once an HTTP/2 connection to a push service went silent, a satellite lost all its pushes to that service.

**Cause.** A request's timeout leaves its connection in the pool, and each attempt renewed its idle time.

**Fix.** A connection with a request is pinged after 5 s of silence, and closed 10 s later.

**Cost.** A ping for a slow answer, or for the first push after a pause.

**Tests.** Seen to fail without the fix: `silent_http2_connection_is_closed_before_the_next_attempt`.
