# An unreachable cell can stop a list

**Open.** K22, found by the audit. [Streams](stream-waited-for-unreachable-cells.md) and [sends](open-intent-failed-a-list.md) are fixed.

**Symptom.** After an upgrade or a forced recovery, a list without `allow_unresolved=true` gets 503 if it needs an unreachable cell for a [recount](unfinished-recount.md), or for a send that 0.4.0 left unfinished.

**No fix exists for the recount.** A client without `allow_unresolved` requires an integer. Two histories can leave the same row in the reader's cell and differ in whether a record is a live message.
Only the unreachable cell tells them apart, so any integer is wrong for one of them, and omitting the row is wrong for both.

The same holds for the send, whose number exists only there.

**Test.** `default_list_is_answered_despite_an_unfinished_recount` is expected to fail.
