# A queued send counted read messages as unread

Found by a browser test that failed in 3 of 100 runs.

**Symptom.** The list showed 3 unread messages instead of 2.

**Cause.** The connection returned between the read of the position, whose failure was ignored, and the send.

**Fix.** A network error of that read repeats the attempt.

**Tests.** "messages that a queued send passes stay unread until shown" now forces that order.
