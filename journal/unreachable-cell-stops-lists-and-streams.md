# An unreachable cell can stop a list or a stream

**Open.** K22, found by the audit. Both need a cell without a quorum, and both give a retry signal or wait, never a wrong answer. No fix was built.

| Symptom | Why it stays | Test, expected to fail |
|---|---|---|
| Without `allow_unresolved=true`, a list gets 503 if the caller's cell failed over during a send to that cell. | The send's number exists only there, and any integer could be lower than the acknowledged one. The only fix is to commit the number before every such acknowledgement, which was measured at 65-68 ms instead of 54-60 ms for the send's p99 ([send-intents.md](send-intents.md)). | `default_list_is_answered_despite_an_unresolved_send` |
| A stream waits once it has left 3 cells behind, or one by 1,023 events. | Each event's id must say which earlier events are undelivered. That takes one position for each such cell, and an id has 64 bits. A fix needs longer ids, or replicated state for each stream. | `stream_continues_despite_four_unreachable_cells` |
