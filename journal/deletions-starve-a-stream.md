# Deletions hold back a stream that catches up (open)

K20. Found by a model by reading, and now shown by a test.

**Symptom.** While one member keeps deleting, another's stream does not deliver the older messages. They all arrive once the deletions end.

**Cause.** A fetched page is discarded if the inbox counted any deletion in that conversation during the fetch.

**Attempts.** No fix was built, for lack of time. Using the outdated page could show a text that the reader has seen deleted. A fix must know which
sequence numbers the later deletions concern, and the inbox can learn a count without them.

**Tests.** `stream_catches_up_while_another_member_keeps_deleting` is expected to fail.
