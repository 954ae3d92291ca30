# Active rows became `unavailable` at a handoff

history-9. Found by a model tester of request histories.

**Symptom.** While a conversation's cell was unreachable, a planned handoff of the reader's cell took the row's title and last message for up to 20 s.

**Cause.** Deferred previews stayed in the old holder's memory until its next expiry tick.

**Fix.** The holder commits them in its flush before the handoff, and sends those of the last 300 ms when its lease ends.

**Cost.** They are in the checkpoint of that handoff. A failover still loses them, because only logging every text in every member's cell would keep them
([conversation-previews.md](conversation-previews.md)). The row then keeps its numbers.

**Tests.** `active_row_of_an_unreachable_cell_stays_complete_across_a_planned_handoff` fails without the fix.
`active_row_of_an_unreachable_cell_stays_complete_across_a_failover` is expected to fail.
