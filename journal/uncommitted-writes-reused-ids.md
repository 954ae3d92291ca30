# A forced recovery gave lost ids to writes that were never acknowledged

**Found by** a model tester of the operator's tools, on real processes (core9-5, core9-7).

**Symptom.** After `zimra recover` from a holder that had been cut off, a lost account's id and handle belonged to another person, who could read its group. A lost post's id gave another text.
In a directory shard, handles named accounts whose sign-up had failed.

**Cause.** The recovery committed the survivor's whole log before it skipped the numbers. The other voters had replaced its last entries, and had given the same numbers to other writes.

**Fix.** A replica that loses its leader records its first uncommitted entry of that term, if the other voters are a quorum without it and that leader. That is so for the leader itself, and for a learner.
A forced recovery omits those entries, unless a leader has continued them.
The first version missed a holder that hears its successor before it resigns, so the script of core9-7 still failed.
A model tester then found a regression (state10-1): a learner won the recovery with entries that it went on to omit, although a surviving voter had them. Replicas now compare only what they would keep
(`recovery_keeps_the_last_write_of_a_voter_that_survives_with_a_learner`).

**Failed attempt.** Omitting all uncommitted entries of a restarted survivor also fixed the open case below. But it lost the last acknowledged write in three tests, because a commit index reaches the disk only with the next entry.
Skipping the numbers first was not tried: later entries would name the wrong records.

**Cost.** One small log record at such a loss. A write that was in flight then is lost, even if a successor acknowledged its retry. A learner that survives alone loses the writes whose commit it had not yet heard of.

**Open.** A holder that crashes after syncing entries, and before another voter receives them, records nothing. Its disk equals that of a holder that crashed after acknowledging them, so any rule either
reuses ids or loses an acknowledged write that the survivor has. Telling them apart needs a second sync before each acknowledgement, which was not built.
`recovery_omits_commands_that_a_crash_kept_from_the_other_voters` is expected to fail, and `recovery_keeps_the_last_write_of_a_restarted_voter` has the other history.

**Tests.** `recovery_omits_commands_that_a_cutoff_kept_from_the_other_voters` and `..._an_outbound_cutoff_...` failed without their parts of the fix.
