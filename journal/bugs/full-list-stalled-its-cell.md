# New conversations of a full list stalled its cell

clients7-2, a regression of [stranger-evicted-conversations.md](stranger-evicted-conversations.md). Found by a model tester of clients.

**Symptom.** While strangers added an account with 50,000 conversations to 2,000 groups, other accounts' sends in its cell failed for 24 s.

**Cause.** Each eviction scanned all rows, with a table lookup for each, on every replica.

**Fix.** A full inbox has an index by rank. A rank only rises, so the index holds lower bounds, and an eviction corrects those that it meets. The order is unchanged.

**Cost.** 50,000 table entries for each full inbox, which its first eviction inserts.

**Tests.** `eviction_finds_the_lowest_row_without_a_scan` bounds the lookups of the new index, so it cannot run on the old code. The tester's script and its control pass.
With ten full lists, its burst failed no send either. Filling those failed 85 of 457 sends at a load average of 260: each insertion still moves the later rows.
