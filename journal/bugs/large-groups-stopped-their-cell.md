# A burst of large groups stopped its cell

limit-9. Found by a model tester of the documented limits, on real processes.

**Symptom.** One account created 200 groups of 1,023 local members at once. Another account's sends failed for 2 to 14 s.

**Cause.** Admission counted each as one write, so one turn of each replica inserted 200,000 rows. Each insertion also reallocated its inbox.

**Fix.** A write is [charged](../costly-work.md) by the inboxes that it updates, and a new row by the size of its inbox. That also covers messages, reactions, changes and deletions in large groups.
An inbox grows by a 32nd.

**Cost.** The end of such a burst gets `outcome_unknown`, and succeeds when it is repeated. An inbox of over 32 rows has up to 3% of spare capacity.

**Tests.** `send_passes_a_burst_of_any_costly_write`, `costly_writes_of_two_accounts_take_turns` and `write_that_waits_too_long_gets_a_retry_signal_and_is_not_stored`.
