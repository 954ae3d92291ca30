# A reply that a reader had seen deleted returned

core-1. Found by a model tester of the core.

**Symptom.** After the list of replies had omitted a deleted reply, notifications and `GET /posts?ids=` showed its text for up to 5 s.

**Cause.** The list skipped a removed link without a fetch, so the reader's cell never learned the new head of the reply's author.

**Fix.** The parent's cell also returns the removed links. A page fetches such a reply if the reader follows its author, or the reader's cell has a confirmation of it. Fetching all of them was rejected: a removed stranger's unreachable cell would end every page.

**Cost.** A new call after the finalization. A page ends before such a reply while its cell is unreachable.

**Tests.** Seen to fail without the fix: `reply_that_its_list_has_omitted_as_deleted_returns_on_no_path`.
