# An evicted row repeated its events, and kept a deleted account's text

clients7-5, found by a model tester of clients; the rest of K10, found by a model by reading.

**Symptom.** A conversation that returned to a full list delivered all its records again, and had lost its read position. An account's deletion skipped it.

**Cause.** An eviction discarded the row, which was the cell's only trace of the conversation.

**Fix.** The row moves to a table, whose entries need not fit in one frame, and keeps its exclusions. It returns without a `conversation` event, and an erasure lists it.

**Cost.** One table entry for each evicted row, for good, like the member's entry in the conversation's own cell. A row that 0.4.0 evicted left no trace: it still returns
as a new one, and is recounted.

**Tests.** `evicted_conversation_keeps_its_read_position_and_repeats_no_event` and `account_deletion_erases_the_messages_of_an_evicted_conversation` fail without the fix.
