# A full tail refused repeats, and gave no retry delay

clients5-4. Found by a model tester of the outbox, on real processes.

**Symptom.** With two archive holders down and 192 MiB waiting, the repeat of an acknowledged message got `outcome_unknown`, and no such answer had a retry delay.

**Cause.** The capacity was checked before the key. The refusal had no delay, and the client dropped that of any `outcome_unknown`.

**Fix.** A key that is in the tail passes the check, and refusals for capacity have a delay, which the client keeps.

**Not changed.** The code is still `outcome_unknown`. A copy of the same call can commit on the next holder, so `overloaded` could be untrue.

**Tests.** `full_tail_refuses_messages_and_then_all_writes_until_it_is_archived` and `unknown_outcome_keeps_the_retry_delay_of_the_satellite`.
