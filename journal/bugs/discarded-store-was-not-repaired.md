# Nothing repaired a store that its verification had discarded (core3-3)

**Found by** a model tester of the core, in a build that had the verification but not yet the reconciliation.

**Symptom.** One flipped bit and a restart on each holder in turn lost all history, and the cluster was healthy after each.

**Cause.** The damage was known only in memory. After a restart the store looked like one that never had data.

**Fix.** That of [replaced hosts](replaced-hosts-lost-the-archive.md): every store starts as unconfirmed, and its holder polls for damage.

**Tests.** `corrupt_store_is_reset_and_repaired_without_a_call` and `holders_that_restart_empty_or_old_in_turn_lose_nothing`.
