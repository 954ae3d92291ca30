# An account's deletion made its removed likes count again

core-2. Found by a model tester of the core.

**Symptom.** A count of 0 rose to 1 for half a second.

**Cause.** The retraction undid the log newest first, so it published +1 for a removal before -1 for its addition.

**Fix.** The cell remembers a retracted removal, and cancels it against the addition without publishing either. Undoing the log oldest first would make the count fall too far and rise again.

**Cost.** A row for each unmatched removal while the retraction runs.

**Tests.** Seen to fail without the fix: `deletion_of_an_account_never_counts_its_removed_likes_and_reposts`.
