# An event stream found unreachable cells 16 at a time

clients8-1. Found by a model tester of the HTTP API, on real processes.

**Symptom.** With messages in 128 unreachable cells, a healthy cell's events were 20 s late. With 200, handoffs restarted the search, and none arrived.

**Cause.** A fetch covered one batch of events, and took a timeout of 1.5 s.

**Fix.** For each cell that is known to be unreachable, a fetch also calls as many further cells as a batch has events.

**Open.** On real processes, 40 cells now delay events by 3 s instead of 8, but 128 still by 18 s. That is not diagnosed, and no test shows it.

**Test.** `stream_finds_many_unreachable_cells_within_a_few_timeouts` failed without the fix.
