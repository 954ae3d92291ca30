# Active rows became `unavailable` at a handoff

history-9. Found by a model tester of request histories.

**Symptom.** While a conversation's cell was unreachable, a planned handoff of the reader's cell took the row's title and last message for up to 20 s.

**Cause.** Deferred previews stayed in the old holder's memory until its next expiry tick.

**Fix.** At first the holder committed them just before a handoff, which left a failover. Now [no preview is deferred](previews-lost-at-a-failover.md).

**Tests.** `active_row_of_an_unreachable_cell_stays_complete_across_a_planned_handoff` fails without the fix.
