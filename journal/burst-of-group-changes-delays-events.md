# A burst of changes to large groups delays events by over 10 s

**Open.** Found by a model tester of the HTTP API (clients8-2). No fix was tried.

**Symptom.** 128 groups of 1,022 members have 128 home cells, and their members share one cell. Each admin makes 62 role changes at once. Without any fault, events of those groups took up to 12.5, 15.1 and 26.4 s in three runs (RD3). Of unrelated sends, 24 of 870 got a retry signal. Nothing was lost or repeated.

**Cause, by reading.** Only erasures follow the rate of their member cells. A change is refused from 4,096 backlog entries of one source cell, and each source has only 62. So 8 million inbox updates are admitted at once.

**Suggested fix.** Refuse a change with `overloaded` while a member cell that answers has a backlog older than about 2 s.

**Test.** `bursts_of_many_cells_follow_the_rate_of_a_slow_member_cell` is expected to fail. It renames 32 groups whose member cell commits 400 kB/s. It covers the delay of the inbox rows, not the unrelated sends.
