# A restart of the whole cluster left writes unanswered

The second half of K41. Found by [load runs](../past-runs.md).

**Cause.** No satellite runs, or completes a handshake while it replays its log, so only the client can answer. It waited for 10 s.

**Fix.** Its [default timeout](rust-client-waited-ten-seconds.md) is now 1.8 s. Nothing else changed.

**Evidence.** The audit kills the whole cluster twice in each run, and `check_write_latency` passes. The load generator sets a timeout of 10 s, and counts only satellites'
answers. In three restarts of five local hosts, at a load average of 100-130, it had 74 late writes. The longest local one took 2.8 s, and P1-P4 held.
No change can give an earlier answer to a caller that asked to wait, short of ignoring its timeout.

**Test.** `writes_are_answered_within_two_seconds_while_the_whole_cluster_restarts`. It was written after the fix.
