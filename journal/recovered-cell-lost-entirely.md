# A recovered cell that is then lost with its directory entry reuses account ids (last11-1)

**Open.** Found by a model tester of the recovery fixes, on real processes. No fix was tried.

**Symptom.** A cell gets `zimra recover`, and then sign-ups. Two of three hosts are lost, with the cell and its directory entry. Three new accounts got the ids of three lost ones.

**Cause.** The new cell [skips one range](lost-cell-reused-its-ids.md) for its shard's recovery, and the lost one had skipped to that range for its own.

**The tester's suggestion.** Raise a shard's count above the recoveries of its cells that the operator's directory records.

**Test.** `recovered_cell_that_is_then_lost_entirely_reuses_no_account_index` is expected to fail.
