# After a restore, a write that a suspension had refused was applied (admin-4)

**Found by** a model tester of the operator's commands.

**Cause.** A suspension's refusal, and the success of a deletion or revocation, are named by a hash of the request with its public ids. A restore changes those.

**Fix.** The hash covers the ids as they were before any restore, which keeps all hashes of a cluster that was never restored. A repeat also looks for a refusal under the ids as they are sent.

**Cost.** One copy of the request in these writes. In a cluster that was restored before the finalization, a deletion from before it has its success under the former name. If a later suspension refuses its repeat, that stays refused.

**Tests.** `results_around_a_suspension_survive_a_restore`. `no_restore_changes_the_content_of_a_write` covers each case of the contract for writes.
