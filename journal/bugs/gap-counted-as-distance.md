# A recovery's gap refused edits and reactions (ops-12, ops-16, chat-13)

**Found by** model testers of the operator's tools and of conversations, on real processes.

**Symptom.** After a forced recovery, no earlier message took an edit or reaction. The recovery itself dropped an acknowledged edit that it applied after the skip.
An event stream also reported a join at the first record after the gap.

**Cause.** Distances were differences of sequence numbers. A member's span is divided at a gap, and the inbox took the second part for a return to the group.

**Fix.** `Gaps` counts, adds and subtracts in records. The limit, the stored reach and the search for a message's edits use that, and a read of archived records jumps over a gap.
A real return by the first record after a gap now has an empty span before it, so that any other span which starts there is a continuation.

**Cost.** One table lookup for each archived record that a recovered cell reads, as before.

**Tests.** Both tests of `gap_distances`, and `stream_reports_a_join_after_a_recovery_only_for_a_member_that_had_left`, failed without the fix.
