# One account deletion stalled a cell

social-1. Found by a model tester of the social features.

**Symptom.** Deleting an account with 200 messages in each of 40 groups of 300 blocked all three replicas for 14 s, and 100 groups for 82 s.

**Cause.** One step proposed up to 25,600 erasures. Each updated up to 1,024 inboxes and searched their change logs, which grew to 16,384 entries meanwhile.

**Fix.** The erasures of a worker share one schedule of 200,000 inbox updates a second, in steps of 1,024, and wait while the outbox is behind. A call returns its progress after 0.7 s. Change logs stay short (discarded-changes.md). The gauge `stalled_account_erasures` reports a cell whose steps have all failed for 30 s of one lease.

**Failed attempt.** Waiting for each step's commit gave 69 erasures a second in a group of 1,000, and the script of social-5 timed out with 6,204 of 8,000 events. A call now waits only at its end.

**Cost.** A worker erases at most 200 messages a second in groups of 1,024.

**Tests.** `erasure_in_large_groups_is_spread_over_time` saw 200,000 updates within 10 ms without the fix. `erasure_without_progress_is_reported_until_it_continues` failed too. In the script, the longest time without a successful send is now 0.1 s.
