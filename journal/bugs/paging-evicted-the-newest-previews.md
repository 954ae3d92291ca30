# Paging through old conversations evicted the newest previews

history9-4. Found by a model tester of request histories.

**Symptom.** A user had 120 old local groups and 20 new ones in an unreachable cell. After three passes through the list, 11 of the new rows were `unavailable`.

**Cause.** A list stores the previews that it fetches. An eviction removed the oldest of 8 adjacent keys. Keys sort by cell, so a sample often had only new ones.

**Fix.** The sample has at least 32 keys at equal distances through the whole table, and the new preview itself. So an old preview displaces no newer one. A large table evicts in batches, which share one pass over its pages.

**Rejected.** An exact index by time, because every handoff would carry it.

**Test.** `paging_through_old_rows_leaves_the_newest_complete` fails without the fix.
