# Posts could not be deleted after the recovery of an archive

core8-2 and core8-3. Found by a model tester of [that recovery](partition-without-its-last-batch.md), on real processes. It was never released.

**Symptom.** A post whose erasure was lost returned, and another deletion changed nothing. A lost post stayed in feeds if its author's last one was already deleted.

**Cause.** The cell ignored the deletion of a post that its author's head lists as deleted. So it neither erased the record again, nor invalidated the cached posts.

**Fix.** It does both, and only `post_count` stays.

**Tests.** `deletion_that_a_lost_batch_had_can_be_repeated` and `cached_post_of_a_lost_batch_can_be_deleted` failed without the fix.

Accounts and counts were [fixed later](archive-recovery-was-not-announced.md).
