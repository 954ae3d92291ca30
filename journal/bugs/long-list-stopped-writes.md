# The lists of a large inbox failed other accounts' writes

limit-5. Found by a model tester of the documented limits, on real processes.

**Symptom.** While an account with 50,000 conversations and a block had 200 lists in flight, 30% of another account's sends failed.

**Cause.** Each list computed the state of every row, whatever its `limit`, and admission started 256 lists in a turn.

**Fix.** A page takes its rows from a heap of positions, and computes the state only of those that it reaches. A list is [charged](../costly-work.md) by the rows of its inbox, because a filter can still reach all.

**Cost.** A list of over 4,000 rows can wait for a turn.

**Tests.** `page_tests_only_its_own_rows_and_one_more` and `lists_of_large_inboxes_take_turns`.
