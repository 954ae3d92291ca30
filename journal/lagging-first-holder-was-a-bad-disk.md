# A directory voter that knew no commit counted as a bad disk

**Found by** a simulator seed, after an unrelated change had shifted it. The fix in superseded-membership.md had introduced it.

**Symptom.** A shard's first holder stopped before its first commit. Another voter lost its disk before that one had caught up, and the shard stayed unavailable.

**Cause.** A recovery took commit index 0 in an old term for an empty disk, which made two bad disks.

**Fix.** Only a replica without any entry counts as empty. It already votes with term 0.

**Test.** `first_holder_that_stopped_before_its_first_commit_is_not_a_bad_disk` fails without the fix.

**Limit.** A voter that never received the shard's first entry has the same log as an emptied one. Together with one bad disk it needs `zimra recover`.
Simulator seed 14673 of b7c38a5 shows that, and `shard_recovers_from_one_bad_disk_beside_a_voter_without_its_first_entry` is expected to fail.
