# A cell that was lost with its directory entry reused its ids

**Found by** a model reviewer, as a remainder of [an earlier bug](cell-created-again-after-directory-recovery.md).

**Symptom.** After two of three hosts were lost and the directory was recovered, the first account of a new cell got the id of a lost one.

**Cause.** Nothing recorded that the cell had existed.

**Fix.** A shard counts its forced recoveries, and every cell that it admits starts as if it had been recovered as often.
The first version always skipped one range, and a model tester got the same id twice after a second recovery (state10-2). `new_cell_skips_one_range_for_each_recovery_of_its_shard` covers that.

**Cost.** One byte in each directory reply. Such a cell probes the holders of 32 archive partitions once. Its account indexes start at a million, so a bulk import that starts at 0 does not fit it.

The lost cell's own recoveries were [counted only later](recovered-cell-lost-entirely.md).

## Other cells kept the lost state

They still counted the lost accounts as followers, and listed the lost groups. The new cell now announces itself like a recovered one, and `follows_end_when_their_cell_is_lost_with_its_entry` passes.

0.5.0 had built this and dropped it, because almost every such cell is new. The cost is real, and was reasoned, not measured: each later new cell of a recovered shard makes every cell visit its state once and keep an entry for it.
A wrong count is worse. Until somebody signs up in the lost cell, it is unreachable like any cell without a holder, and nothing is repaired.

**Test of the ids.** `cell_that_is_lost_with_its_directory_entry_is_not_created_again`, on real processes, failed without the fix.
