# The checker took a backward feed page for a late post

K18. I found it by reading the checker; the reports that K18 lists cannot be settled, because their histories are gone.

**Symptom.** A first page had an author's second post, and a later one only the first. The checker reported nothing, or only a late post.

**Cause.** It allowed for any late post to push another off a page. But one author's posts arrive in order, so an older one never does.

**Fix.** A first page that has a post must have that author's next one, once it is due or was seen. 1,500 fault seeds and the load seeds report no such page.

**Tests.** `earlier_post_of_the_same_author_displaces_none_however_late_it_is` fails without the fix. `late_post_that_displaces_another_breaks_only_the_lag_limit` had permitted this very history, and now uses two authors.

## Checks that are strict again

| Loosened check | Strict form |
|---|---|
| Two isolation tests allow retries and failovers | `large_reads_and_requests_cause_no_retry_and_no_failover_for_another_account`, in simulated time. The other account's slowest post takes 34 ms, and 510 ms without the reply window. With an interface of 22 MB a second instead of 90, 6 of its 120 posts fail or are retried. |
| A throttle or a CPU shortage excuses every satellite | `slow_satellite_disturbs_no_other_cell_and_its_own_only_until_two_seconds_after_the_fault` |
| The load simulation omits a host short of CPU time, and loads above 60% | `host_that_is_short_of_cpu_time_keeps_its_goodput`; [an expected failure](../missed-time-limits.md) at 70% |
| The starved audit is kept short | `--duration 180 --starve 20` passed once, at a slowdown of 25-32 |
