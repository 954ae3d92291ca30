# An unreachable cell can stop a list

**Open.** K22, found by the audit. [Streams are fixed](stream-waited-for-unreachable-cells.md).

**Symptom.** Without `allow_unresolved=true`, a list gets 503 if the caller's cell failed over during a send to a cell that then lost its quorum. So does one that needs that cell for a
[recount](unfinished-recount.md).

**Cause.** The send's number exists only there, and any integer could be lower than the acknowledged one.

**Attempt.** The number is known only once the message has committed. So the only fix is a second commit, in the sender's cell, before every acknowledgement of a send to another cell.
With that change in `finish_send`, the list was answered, and such a send took 70 ms instead of 65 ms in the service's tests. An earlier measurement of both designs gave a local send p99 of
65-68 ms instead of 54-60 ms ([send-intents.md](send-intents.md)), against the scenarios' limit of 60 ms. The change was not kept: it would miss that limit with no fault, to remove a
documented retry signal that needs two cells to fail together.

**No fix exists for the recount.** A client without `allow_unresolved` requires an integer. Two histories can leave the same row in the reader's cell and differ in whether a record is a live message.
Only the unreachable cell tells them apart, so any integer is wrong for one of them, and omitting the row is wrong for both.

**Test.** `default_list_is_answered_despite_an_unresolved_send` is expected to fail.
