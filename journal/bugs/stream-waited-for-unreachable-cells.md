# An event stream waited beyond 3 unreachable cells or 1,023 events

K22. Found by the audit.

**Symptom.** Events of healthy cells stopped until the unreachable ones returned.

**Cause.** An event's id must say which earlier events are undelivered. Its 64 bits held three distances of 10 bits.

**Fix.** When that does not suffice, the home cell stores the description as a *pass*, in an archived stream of the account. The id then holds the pass's number and a
position. A new pass is needed only when the set of skipped cells changes. Earlier ids keep their meaning. Longer ids were rejected, because `Cursor` is a public type of
16 bytes; a table in the cell, because an id is valid at any age.

**Cost.** One commit for each pass, and one read of it for each batch, from the archive once it is there. A stream still waits while its partition refuses writes, or after
524,287 passes of its account.

**Tests.** `stream_continues_despite_four_unreachable_cells` was expected to fail before. `stream_continues_without_a_gap_once_its_cursor_cannot_describe_the_deferred_events`
asserted the wait, and now requires the events. `stream_follows_every_reachable_cell_through_random_outages_and_resumes_from_every_event` is new.
