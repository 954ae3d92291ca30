# A recovery from a re-elected holder gave a lost account to another person (state13-2)

**Found by** a model tester of the recovery fixes, on real processes.

**Symptom.** A cut-off holder wins the next election, and is cut off again before its entries reach anybody. After a recovery from it, [lost ids named other writes](uncommitted-writes-reused-ids.md).

**Cause.** Any entry of a later term ended the mark of its unreplicated entries, including its own.

**Fix.** The winner of an election extends the mark to its new term until it commits, and a learner marks its uncommitted entries of every term. The same tester saw by reading that a crashed learner could
remove a holder's mark. Only a voter's satellite can now.

**Tests.** `recovery_reuses_no_id_after_an_election_whose_entries_reach_no_voter` and `crashed_learner_does_not_vouch_for_the_commands_of_a_cut_off_holder` failed without their parts of the fix.
