# Calls stayed on a blocked worker

audit3-3. **Found by** a model tester of faults, who stopped one thread of a satellite for 25 s. Release 0.6.0 has it too.

**Symptom.** That worker's cells failed over, but 8 of 9 sends from a far cell to each of them timed out, for the whole block.

**Cause.** The satellite's other workers answered the same caller, so it counted as working. Its worker then got only pings, whose silence had no effect, and no call learned the new holder.

**Fix.** A caller cannot tell a blocked worker from a starved one, but the cell's voters can. Once a worker has answered nothing for an election timeout, the other candidates get the query of a search.
A new holder answers with `Elected`, and a follower sends that when its election ends. All calls of the cell then go to the new holder.

A pong names no worker, so pings to two workers in one turn let one's pong count for both. The second ping now waits for the next check.

**Rejected.** Counting replies for each worker, and leaving one without any: every late turn of a busy worker would cause [repeats](../evidence-of-loss.md) again.

**Cost.** Three queries and their reports for each cell and caller, at most every 440 ms, while a worker is silent. A caller's first call to each moved cell takes about 0.8 s and a round trip longer.

**Tests.** `far_calls_leave_a_blocked_worker_whose_satellite_answers_others`, `silent_worker_of_a_working_satellite_gets_no_repeat_and_its_calls_share_the_queries` and `pong_of_one_worker_shows_no_loss_on_another`.
