# Deletions held back a stream that was catching up

K20. Found by a model by reading.

**Symptom.** While one member kept deleting, another's stream did not deliver the older messages.

**Cause.** A fetched page was discarded if the inbox counted any deletion in that conversation during the fetch.

**Fix.** The page is used. It reflects every deletion from before the fetch, and a later one is concurrent, like one during the frame's delivery. Its own event follows.

That alone delivered 9 of the test's 20 long messages in time, because a fetch of 16 filled a batch with 3. A fetched page now also ends at the size of a batch.

That caused [stream-delivered-a-deleted-text.md](stream-delivered-a-deleted-text.md).

**Tests.** `stream_catches_up_while_another_member_keeps_deleting` fails without either part.
