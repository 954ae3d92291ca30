# A deletion in a lost cell was acknowledged without its standby

Found by a model tester of the wait for the standby, before its release.

**Symptom.** Deletions of messages in another cell got 204 one second after that cell's plane had died, and `zimra recover` restored their text from a healthy standby. Removed replies and revoked invitations returned too.

**Cause.** The caller timed the wait out and dropped its error, so it could not tell a slow standby from a lost cell. The list of awaited writes was incomplete.

**Fix.** Only the written cell's holder times the wait out, 0.6 s before the deadline. Without its answer the write gets `outcome_unknown`.
Removals of replies, members and invitations, changes of an avatar, and an operator's recovery codes wait too.

**Limit.** A write that commits within 0.6 s of its deadline does not wait.

**Test.** `removal_has_an_unknown_outcome_until_the_written_cell_answers`.
