# Only a starved worker could answer its writes

**Found by** load runs of `starved_machine`, and a model reviewer.

**Symptom.** The busiest satellites' turns were 2-16 s late, and so were their answers.

**Cause.** The timer of a write, and the answer to a probe, needed a turn of the worker. Terminal threads refused only what it had not taken, and as `unavailable`, which sent clients away.
A starved satellite never had such a thread, because a split needed 60% of a core. Each new socket also waited for the worker's turn.

**Fix.** The terminals keep the deadline of each write, and answer pings and probes for a worker that is late but serves. Their refusal for a worker that lacks a core is a shed `overloaded`.
Sockets go straight to them. [Waits for a core now cause splits](../sleeping-light-satellites.md#threads), within a bound.

**My first version answered at the deadline itself.** In the reconnect of `overload.toml`, it thereby turned 128,000 refusals of a prompt worker into `outcome_unknown`. It now waits while the worker replies.

**Cost.** Two operations on a hash table for each write, and one for each other response.

**Open.** A thread splits only after a late turn, so the writes of that turn can be late.

**Tests.** `terminal_thread_answers_a_write_that_its_worker_has_taken_and_does_not_answer`, `expired_write_waits_for_the_refusal_of_a_worker_that_keeps_replying`, `refusal_for_a_starved_worker_keeps_its_client_and_slows_it_down` and
`thread_that_uses_its_whole_share_of_a_core_splits_unless_that_share_is_small`. Only load runs cover the answers to probes, and the split after a late turn.
