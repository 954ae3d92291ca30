# Notices stayed on a blocked worker

audit3-1. **Found by** a model tester of faults, who stopped one thread of a satellite for 25 s. Release 0.6.0 has it too.

**Symptom.** That worker's cells failed over, but got no post or message notice for the whole block. If it was worker 0, no cell of the satellite got a post.

**Cause.** Notices left only a satellite that answered nothing. The other workers' replies kept it responsive, and so did the report in which worker 0 named the notices that it had failed to relay.

**Fix.** A worker that answers nothing during the timeout of a call is unresponsive for 3 s, or until its next answer. The first guess for a cell skips it.
Senders of post notices bypass an unresponsive worker 0, and worker 0 passes the notices of an unresponsive worker to the cell's next voter.

**Rejected.** Retrying a failed destination by a call to its holder, or querying its voters. Both cost messages for each pair of sender and cell after any failure, and the holder that they record
is outdated at the owner's return, which no answer to a notice reports.

**Cost.** As with a failed satellite, the worker is tried again every 3 s, and the notices of that attempt arrive about 3 s late. Without worker 0, each other worker gets its own calls.

**Test.** `post_reaches_every_cell_of_a_satellite_with_a_blocked_worker`.
