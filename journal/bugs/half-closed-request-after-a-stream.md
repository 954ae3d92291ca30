# A half-closed request after an event stream was not answered

Found by a model tester of the clients, on real processes.

**Symptom.** The write was stored, and the connection closed with no reply.

**Cause.** The connection counted as an event stream until the next response was ready.

**Fix.** A new request clears that.

**Tests.** `half_closed_request_is_answered_after_the_head_of_an_event_stream`.
