# A directory voter that knew no commit counted as a bad disk

**Found by** a simulator seed, after an unrelated change had shifted it. The fix in superseded-membership.md had introduced it.

**Symptom.** A shard's first holder stopped before its first commit. Another voter lost its disk before that one had caught up, and the shard stayed unavailable.

**Cause.** A recovery took commit index 0 in an old term for an empty disk, which made two bad disks.

**Fix.** Only a replica without any entry counts as empty. It already votes with term 0.

**Test.** `first_holder_that_stopped_before_its_first_commit_is_not_a_bad_disk` fails without the fix.

A voter that never received the first entry was [a further bug](voter-without-its-first-entry.md).
