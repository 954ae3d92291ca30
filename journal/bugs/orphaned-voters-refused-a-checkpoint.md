# Two orphaned new voters refused the recovery winner's checkpoint for good (L8)

**Found by** a model reviewer, by reading. Reproduced on simulated engines.

**Symptom.** A cell's three voters stopped for over 10 s during a change of plane. After their restart the cell had a holder, but never committed again.

**Cause.** The two new voters had learned of a commit that was on no old voter's disk, had missed the joint entry, and had removed themselves. Their
tombstones refused any checkpoint before that commit. The winner's checkpoint was before it, and its joint membership could not commit without them.

**Fix.** The winner of a recovery commits up to the newest commit position in its votes, which its log contains.

**Cost.** None.

**Test.** `orphaned_new_voters_accept_the_checkpoint_of_a_winner_with_an_older_commit_index` does not converge without the fix.
