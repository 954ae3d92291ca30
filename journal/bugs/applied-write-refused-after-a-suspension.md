# The repeat of an applied deletion stayed refused after a suspension

Noticed by a model developer while fixing history-5; 0.4.0 had the opposite fault.

**Symptom.** A deletion, revocation, read position or direct conversation is applied, repeated during a suspension, and repeated again after it. That got 403.

**Cause.** Their successes were not stored, because they are safe to repeat. So the cell saw the same state as if the suspension had refused the first copy and another key had applied the write.
Deciding by that state would be wrong for one of the two histories.

**Fix.** The command of a deletion, revocation or direct conversation appends its key to a fourth [stream of results](../stored-results.md), also if it has no effect. Only a copy that a suspension
has refused searches that stream, so these writes need the archive no more than before.

Read positions [followed later](old-read-position-refused-after-a-suspension.md). The repeat of a write that 0.4.0 applied still gets 403.

**Tests.** `applied_deletion_that_was_repeated_during_a_suspension_succeeds_after_it` and `reinstatement_distinguishes_applied_and_refused_writes_with_equal_effects` failed before.
`deletion_and_revocation_with_text_keys_need_no_archive` guards the availability.

**Cost.** One record of the archive for each such write. A deletion or revocation without effect takes a commit.
