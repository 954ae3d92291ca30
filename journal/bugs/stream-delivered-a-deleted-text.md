# A stream delivered a text that its account had seen deleted

A regression of [deletions-starve-a-stream.md](deletions-starve-a-stream.md). Found by a model that reviewed the documents.

**Symptom.** While a stream's fetch waited 1.5 s for an unreachable cell, the account read a tombstone in another conversation. The stream then delivered the text.

**Cause.** A fetched page was used whatever had been deleted during the fetch.

**Fix.** A record is fetched again if the inbox has learnt of its own deletion: by a notice among the log's recent entries, or by a read while it was unread. Other deletions still invalidate nothing.

**Cost.** A message below the read position could still arrive with its text if a read revealed the tombstone before its notice, until [a later fix](read-overtook-a-deletion-notice.md).

**Tests.** `stream_delivers_no_text_that_was_deleted_while_it_waited_for_another_cell` fails without the fix.
