# With two archive holders down, the third kept deleted text (operator12-1)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With a retention of 8 s, a deleted post was still in the running holder's files after 32 s.

**Cause.** Erasures travelled only in batches, and no batch is sealed while the previous one lacks its second copy.

**Fix.** An inspection that finds a batch past its first attempt also sends the pending erasures to each holder. That changes no version, and the next batch repeats them.
A forced recovery could lose such a deletion and leave the holders in disagreement. So the holder records it, and reports it with the erasures of lost batches.

**Failed attempt.** The first version wrote one record for each call. Those stayed for good, and `history_matches_a_model_under_random_faults` failed, because the three stores differed.
There is now one entry for each partition, from which each batch removes its own erasures.

**Cost.** One more small entry is read and written for each batch with erasures. During a stall, each inspection makes the holder read all pending erasures' records again.

**Tests.** `only_reachable_holder_erases_deleted_text_behind_a_stalled_batch` and `deletions_behind_a_stalled_batch_are_repeated_after_a_recovery_lost_them` failed without the fix.
The tester's script passed twice, and so did its control.
