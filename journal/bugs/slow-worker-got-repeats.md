# A call to a slow worker was repeated

**Found by** a model reviewer, in the counters of [runs on many machines](../where-the-time-goes.md).

**Symptom.** Calls were sent again although no frame was lost.

**Cause.** A call counted as lost once its satellite had answered a later one, from any worker and at any priority. A follower repeated a call after every timeout, even while the holder's
log entries kept arriving. And a receipt was a task with a timer, which started only when a late worker took the call.

**Fix.** Evidence of loss is kept for each worker and priority (`rpc/calls/channels.rs`). While a satellite is known to work, a ping on that channel supplies it.
A turn sends the due receipts itself, earlier by its own lateness (`rpc/receipts.rs`). See [the design](../evidence-of-loss.md).

**Tests.** `holder_with_late_turns_gets_no_resent_call_from_its_follower` had 14 repeats for 60 posts without the follower's rule, and has none.
`answer_to_a_later_worker_call_shows_a_loss_only_for_the_same_worker_and_priority` fails without the channels.

**Cost.** If only other workers have answered, a lost attempt is repeated one round trip and up to 110 ms later.
