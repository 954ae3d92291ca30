# An event stream never got past a run of changes without events (limit-11, chat-9)

**Found by** two model testers, of the documented limits and of conversations.

**Symptom.** An account in 200 groups blocked 200 accounts. Its stream then delivered nothing for 60 s, also after a resumption.

**Cause.** The blocks logged 40,000 changes that have no event. They counted toward the length of a batch, which stayed at 16 without events, so the stream passed 2,200 a second.
It sent no frame for them, so the terminal resumed from the old cursor after each handoff. Superseded peer positions, and the changes of an unreachable cell that a stream
skips, lost their progress in the same way.

**Fix.** Only changes with an event count, so a batch passes up to 1,023 others. A stream that is 1,023 positions from its last frame sends its cursor in a frame without events.
Clients of every release store that cursor, and show nothing for it.

**Cost.** One small frame for each 1,023 such changes. An HTTP client learns cursors only with events, because some libraries deliver an `id` without data as an event. After it
reconnects, its terminal passes the run once more.

**Tests.** `messaging/tests/eventless_changes.rs`.
