# After many changes, a new holder kept old counts

W12. Found by a model reviewer of the documents.

**Symptom.** No tester showed it: the documents admitted that a feed's counts could lag without a bound, and the simulator's final reads accepted any earlier counts.

**Cause.** A cell keeps only the last changes of posts that its holder has not cached. The next holder could have an earlier copy of another, which each read renewed.

**Fix.** A cell that may lack changes trusts a copy without an entry only if it was fetched or shown during the lease, or came with the warming. Refetching all served posts each minute was rejected, because archived counts need two searches each. The simulator now requires equal counts within a minute.

**Cost.** 8 bytes for a cached post. After a handoff of such a cell, a reader that was not active fetches some posts that the worker has for others.

**Tests.** Seen to fail without the fix: `new_holder_refetches_its_earlier_copy_after_more_changes_than_the_cell_keeps`.
