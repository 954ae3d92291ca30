# A reply after the recovery of an archive made its partition unreadable

core8-1. Found by a model tester of [that recovery](partition-without-its-last-batch.md), on real processes. It was never released.

**Cause.** The header of an evicted reply list was lost, while older batches had its records. The list started again at 1 and overwrote them, which every holder took for damage.

**Fix.** Unless its header is still in the tail, a list's restoration asks the archive where the list ends.

**Cost.** One more archive call when an old reply list returns to its cell.

**Test.** `reply_list_keeps_its_records_after_its_header_is_lost` failed without the fix.
