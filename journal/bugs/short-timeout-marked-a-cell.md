# A request's deadline marked a healthy cell as unreachable

reads8-1. Found by a model tester of the read path, on real processes; 0.4.0 has it too.

**Symptom.** With routes of 150 ms and no fault, one user's writes made 15 of 39 lists of another user lack a name.

**Cause.** Any timeout marked the cell for all readers of the worker, even that of a call which its request's deadline had cut to 100 ms.

**Fix.** A timeout starts the probe, but the mark counts only once the cell has been silent for 1.5 s since that call began.

**Test.** `call_that_a_deadline_ended_early_marks_only_a_cell_that_stays_silent` fails if the mark counts at once.
