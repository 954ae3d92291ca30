# A call that was sent just before a restart waited for its deadline

**Found by** simulator seed 935.

**Symptom.** Two seconds after a satellite had stopped, a read and two writes got a retry signal, although their cell had a new holder.

**Cause.** Their only attempt went to the stopped satellite, which then restarted and answered calls to its archive store. A caller waits for a satellite that answers other calls,
and repeats an attempt only once it has received a later one. Calls to a worker counted for the first rule, but not for the second.

**Fix.** They count for both.

**Cost.** A worker that is over 220 ms behind with its input, while another worker of its satellite answers, now gets a repeat in more cases. The budget of repeats bounds that, and the simulated overloads still pass.

**Test.** `answer_to_a_later_worker_call_shows_a_loss_only_for_the_same_worker_and_priority`.
