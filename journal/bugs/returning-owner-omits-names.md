# An owner that returned from a cutoff omitted the names of healthy cells

reads8-2. Found by a model tester of the read path. Version 0.4.0 has it too.

**Symptom.** A cell's owner was cut off for 2.2 to 4 s, and then got the cell back. For up to 0.85 s, `GET /following` had an empty `handle` for an account whose cell never had a fault.

**Cause.** The owner's own calls timed out, so it marked healthy cells as unreachable. It got the cell back before a probe had an answer.

**Fix.** A cutoff ends a lease without a handoff. So the first lease that a worker acquires after such an end discards the silence that it has counted. Any answer of a cell now does so too.
The tester's script saw no empty handle in 916 lists.

**Rejected.** Doing that at every acquisition. A worker with many cells would never mark any.

**Cost.** After such a loss, one more read waits 1.5 s for a cell that really is unreachable.

**Test.** `holder_that_returns_from_a_cutoff_lists_the_names_of_reachable_cells` fails without the fix.
