# A large reply on a slow link was sent three times

clients-7. Found by a model tester of the clients.

**Symptom.** At 20 Mbit/s, one page of 3.3 MB was hedged twice, and another account's posts got `outcome_unknown`.

**Cause.** Only a complete frame showed that a satellite works, and the answer to the probe waited behind the page.

**Fix.** Further bytes of an incomplete frame of at least 64 KiB count as the answer to a probe, for hedges and pings.

**Cost.** None measured. [Smaller frames](slow-frame-looked-like-silence.md) and [the replies behind a page](write-waited-behind-a-page.md) needed further fixes.

**Tests.** `large_reply_on_a_slow_link_causes_no_hedge_and_no_failover` fails without the fix. It asserts on a simulated clock what the cluster's isolation
tests no longer do for large reads: no failover. `large_reads_and_requests_cause_no_retry_and_no_failover_for_another_account` covers large requests.
