# Checks that had been loosened

**Found by** a model reviewer, who compared the tests with those of 0.4.0 and with their own first versions.

## Strict now

| Check | Strict form |
|---|---|
| The simulator dropped every `SlowLink` frame. | One that no fault explains is a violation. |
| It did not compare the attempts of requests with a password. | All attempts of a sign-in or password change have one final result, and one token. |
| With frame duplication, it took every retry signal of a write for no answer. | Only if a frame with that write's key was duplicated during the attempt |
| The audit's outage probe sent no text with a preview. | A member that opens nothing keeps its previews during the outage, and loses the lost group, message and name after the recovery. |
| The upgrade audit skipped two sign-ups after any failure. | They succeed on 0.3.0, and get 400 on 0.4.0. |
| The fixtures' feed cursors were replaced unchecked. | Each delivers exactly the next post, and removes no live one. |
| Schemathesis excused any refusal of a name, and gave every post a new key. | Two named rules, and only the key of a deleted post |
| Two isolation tests on real processes lost their `failover_count` assertions, and retry after 503. | `large_reads_and_requests_cause_no_retry_and_no_failover_for_another_account` asserts that counter too, at 90 and at 22 MB a second, in simulated time. It lacks the HTTP layer. The two tests still retry: on a real clock, any pause of 600 ms is a correct failover. |
| A throttle or a shortage of CPU time excused every retry signal. | A post or profile change must succeed in a cell that the impaired satellite has not held for 2 s. Other requests may need any cell, and stay excused. |
| The injector kept its own list of rejoining voters, and waited longer than `status`. | It waits only while the holder lists the voter. That showed [a gap in the list](bugs/healthy-before-a-voter-rejoined.md). Without any wait, `group_fails_over_before_a_restarted_voter_has_rejoined` is expected to fail: the voter may have an old disk, and then only the failed holder has the last write. |
| The simulator only counted the copies of an archive entry. | They are on exactly the holders of its shard, and on the spare that the cell uses. |
| `backlog_of_long_posts_*` permitted 24 MiB. | 8 MiB, with its first workload too |
| `messages_become_tombstones_*` had 11 s. | 10 s |
| The outbox's age behind a slow destination had lost its test. | `age_behind_a_slow_destination_survives_a_failover`. It no longer requires an empty backlog, because 981 of its entries are now in it. |
| The load simulation offered 30-60% of the load with all writes, started its sessions in 8 s, and tested picked seeds. | Opt-in tests run all 112 seeds, also at 40-70% of the best goodput with a start in 2 s. They are [expected to fail](missed-time-limits.md). |

## What the strictest forms showed

- **The repeat of a sign-in gets 401 once the password has changed,** in 277 of 600 seeds. An old password must not yield a token, so the check permits exactly that.
- **Without any excuse for duplicated frames, 1 of 5,500 seeds failed.** A deletion got `rate_limited`, and was stored, in a seed that duplicates frames. A cell stores no
  retry signal, so it can accept a second copy. The real transport never duplicates a frame, and a caller's own resend makes the outcome unknown.
- A check that took the spares from the cells' state found an unused spare that copied a partition, in 1 of those seeds. Another developer had just fixed that.

## Unchanged

| Check | Reason |
|---|---|
| The load generator repeats its final reads. | They decide durability, and a refusal proves no loss. They are also a load of their own, of 2,048 reads at once. Late posts and errors after an overload have other checks. |
| A simulated connection queues at most ten packets. | TCP joins further writes, so [the first model was wrong](admission.md#a-host-short-of-packets-the-model-was-wrong). |
| The load simulation ignores errors for 5 s after an overload. | In the four seeds that I printed, the last error was within the first second. |
