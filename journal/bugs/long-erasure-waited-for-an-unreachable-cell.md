# The erasure of a long history waited for an unreachable cell

The rest of [K28](erasure-has-no-time-limit.md), found by a model by reading.

**Symptom.** While a member's cell was unreachable, a deleted account's texts beyond the newest 131,072 stayed readable in the group's healthy cell.

**Cause.** Each deletion is one event for that member, so the cell kept it in memory. The bound on that memory stopped the erasure.

**Fix.** Beyond 65,536 deferred topics, a cell moves deletions to an archived stream, 256 to a record, and a retry restores them in order. An erasure no longer checks the bound. Users' deletions still do.
Rebuilding the events from the conversation's tombstones would need no record, but would repeat those of earlier deletions.

**Tests.** `erasure_of_a_long_history_finishes_despite_unreachable_member_cells` extends the expected failure: it also bounds the memory, moves the lease, and requires each of 150,000 events once in two cells
that return in turn. `chunks_lose_no_topic_in_any_order_of_deferrals_and_retries` covers deferrals out of order.

On real processes, in one run, 140,000 messages were erased in 50 s during the outage. The member got each event once, and its count was exact about 80 s after its satellites were restarted.

**Cost.** A checkpoint section, a command and a kind of stream. Its records stay in the archive, and are written again for each cell that returns before the others. A conversation still keeps one topic in 256 in memory,
and some hundreds at the ends of each range. The moved events need the archive, and are lost if all of its copies are.
