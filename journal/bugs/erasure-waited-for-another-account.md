# An account's erasure waited for another's

clients7-3. Found by a model tester of the HTTP API, on real processes. Our [pacing](erasure-overloaded-the-members-cell.md) had caused it, and was never released.

**Symptom.** An account with one local conversation kept its text for 68 s, while a neighbour with 2,400 groups in an unreachable cell was being erased. With no fault and 6,000 groups it took 30 s.

**Cause.** A round listed the conversations of all deleted accounts once, and gave each a slot in key order, even one that it then skipped.

**Fix.** Each account has its own jobs, which start at once and take turns at the cell's slots. A skipped call takes none.

**Test.** `erasure_does_not_wait_for_another_account_or_its_unreachable_cell` failed without the fix.
