# An owner that returns from a cutoff omits the names of healthy cells

**Open.** Found by a model tester of the read path (reads8-2). Version 0.4.0 has it too. No fix was tried.

**Symptom.** A cell's owner is cut off for 2.2 to 4 s, and then gets the cell back. For up to 0.85 s, `GET /following` has an empty `handle` for an account whose cell never had a fault (RD2, RD7, RD10). The tester saw it after 3 of 3 cutoffs.

**Cause, by reading.** The owner's own calls time out, so it marks healthy cells in `unreachable_cells`. The marks survive the loss of its lease. It gets the cell back before `probe_cell` has an answer.

**Suggested fix.** Ignore a mark from before `handle_lease_acquired` until a later probe has timed out.

**Test.** `holder_that_returns_from_a_cutoff_lists_the_names_of_reachable_cells` is expected to fail. It reads the names of a group's members.
