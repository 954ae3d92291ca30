# An event stream found unreachable cells 16 at a time

clients8-1. Found by a model tester of the HTTP API, on real processes.

**Symptom.** With messages in 128 unreachable cells, a healthy cell's events were 20 s late. With 200, handoffs restarted the search, and none arrived.

**Cause.** A fetch covered one batch of events, and took a timeout of 1.5 s.

**Fix.** For each cell that is known to be unreachable, a fetch also calls as many further cells as a batch has events.

**Test.** `stream_finds_many_unreachable_cells_within_a_few_timeouts` failed without the fix.

## The rest

On real processes, 128 cells still took 18 s. There were three more causes.

| Cause | Fix | Longest delay with 200 cells, one run each |
|---|---|---|
| The further calls skipped a cell whose first change was no message, and covered only 1,023 changes. | After a timeout, the stream probes the cells of all later records at once. | 18 s |
| Each batch reads archived changes. Their nearest holder was down too, and the worker had no token for a hedge, so each read took 1 s. | A holder that timed out is asked last for 10 s. | 9.5 s |
| Probes spent the worker's whole resend budget, which other users' calls need. | They have a budget of their own. | 7.6 s |

The first cause was a guess from reading, and alone changed nothing in the script. A trace of the batches showed the second.
The delay is now about 7 s for 40 to 200 cells.

**Cost.** During an outage, a worker can resend twice as many calls.

**Tests.** `stream_finds_the_unreachable_cells_of_many_new_groups_within_a_few_timeouts`, `reads_without_a_hedge_wait_for_a_silent_holder_once` and `probes_leave_the_budget_to_other_calls` fail without the fixes.
