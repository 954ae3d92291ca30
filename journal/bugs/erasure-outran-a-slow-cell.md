# An erasure outran a slow member cell

clients7-8. Found by a model tester of clients, on a machine that was short of CPU time.

**Symptom.** During an account's erasure in 128 groups of 1,024, events reached the members' cell after up to 106 s.

**Cause.** The erasure had a fixed rate, and a destination held it back only from 4,096 backlog entries, which were 40 s of work.

**Fix.** An erasure waits while any member cell that answers has a backlog.

**Cost.** It takes longer: in the test, a cell that commits 80 deletions a second got 62. A cell so slow that even a single retry times out counts as unreachable, and holds nothing back.

**Tests.** `erasure_follows_the_rate_of_a_slow_member_cell` fails without the fix. It shows late deletions, not late messages. The tester's script was not run again.
