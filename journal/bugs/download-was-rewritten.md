# The terminal rewrote a downloaded file

**Found by** a model tester of the clients (`api-1`).

**Symptom.** A file that resembled an empty error response arrived with other bytes, and its end became the connection's next response.

**Cause.** hyper answers an unparsable request with a head alone, and has no hook for a body. So the terminal looked for such a head in every write. That was safe while all bodies were JSON.
After a partial write, the first buffer is the rest of a file.

**Fix.** A user's bytes are never parsed as protocol. The connection's state now says whose output a write is: from a request's start until hyper has dropped its body and flushed, it is the router's, and is not read.
HTTP/2 output is never read. No other code inspects output; the compression of event streams and the logs only copy it.

**Cost.** One uncontended read lock for each flush. An error that hyper queues behind an unsent response has no problem document.

**Test.** `body_that_resembles_an_error_of_hyper_is_sent_unchanged` tries every alignment, and failed before.
