# A burst of changes to large groups delayed events by over 10 s

clients8-2. Found by a model tester of the HTTP API.

**Symptom.** 128 groups of 1,022 members have 128 home cells, and their members share one cell. Each admin makes 62 role changes at once. Without any fault, events of those groups took 12 to 26 s (RD3), and some unrelated sends got a retry signal.

**Cause.** Each change had its own notice for all members, also in the backlog. So the member cell had to commit 8 million inbox updates, and new messages waited behind them.

**Fix.** A group's deferred changes [share one backlog entry](erasure-has-no-time-limit.md). Its retry is the notice of the last change, which names the earlier ones, and one small notice for each member who has left.
While a cell fails, further changes join that entry without a first attempt.

The same script showed the same delay for deletions, which cannot merge. A conversation's deletions by users now have a window of 4,096 undelivered inbox updates for each cell.

**Measured** with the tester's script, one run each, on 32 shared cores:

| Build | Burst | Load average | Longest event delay | Failed sends |
|---|---|---|---|---|
| Before | 8,000 changes | 30 | 25.5 s | 36 of 399 |
| Only merged retries | The same | 140 | 9.4 s | 21 of 183 |
| The fix | The same | 270 | 6.9 s | 0 of 183 |
| The fix, later | The same | 140, 150 | 9.8 s, 13.2 s | 6 of 195, 8 of 372 |
| Without the window | 8,000 deletions | 120 | 25.6 s | 3 of 774 |
| The fix | 8,064 deletions | 150 | 16.9 s | 31 of 498 |
| The fix, later | The same | 130 | 42.9 s | 39 of 669 |

The load average hides how much of the other work had a low priority, so these runs compare poorly. The window showed no gain on real processes, and no run had an idle machine.

**Open.** The member cell's uncommitted notices now [follow its commit rate](writes-waited-behind-notices.md), which protects its users' writes. The script has not been run since, and that bound makes no event arrive sooner.

**Rejected.** Deferring every change and deletion at once while the cell has an entry: a new deletion would wait behind a whole erasure.

**Cost.** In a group with 1,000 members in one other cell, a sixth concurrent deletion gets a retry signal. While that cell is unreachable, such a group accepts five deletions in 10 s.

**Tests.** `bursts_of_many_cells_follow_the_rate_of_a_slow_member_cell` and `deletions_of_many_cells_follow_the_rate_of_a_slow_member_cell` fail without the fixes.

## With an erasure and crashes

On real processes, one run each, at a load average of 90: 128 groups of 1,024 members had 500 role changes at once, while an account with 1,280 messages in them was deleted.

| Member cells | Crashes | Deletions in each of two streams | Other sends | Longest event delay | Largest satellite: start, peak, end |
|---|---|---|---|---|---|
| 1 | 1 | All once, within 18 s | All 210 within 1.4 s | 6.0 s | 37, 117, 103 MiB |
| 1,000 | 2 | All once, within 56 s | All 669 within 0.8 s | 8.2 s | 133, 266, 162 MiB |
