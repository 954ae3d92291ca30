# One account's paging failed other accounts' feeds

feed-2. Found by a model tester of feeds, on real processes.

**Symptom.** While one account paged through old posts, every feed of its cell with an old, far post got 503.

**Cause.** A read that spans an eviction of shown counts was refused, because its counts may be below the evicted ones. Each page caused an eviction, and a far fetch always spanned one.

**Fix.** Such a read raises each post to its entry, or fetches it again without sharing the fetch. That is at least what any earlier read has shown, whatever is evicted later. It then commits
`ShowLowerBounds`, which nothing refuses. A lower bound lets no cached copy be used, but raises the post's next entry.

| Rejected, by reasoning | Why |
|---|---|
| No entry for an old post without counts | Paging through liked posts has the same effect, and each load of an old post would fetch it |
| Keep evicted entries for a few seconds | One account evicts 100,000 a second, and a handoff carries them |
| Count a read without an entry as an eviction | Each such read makes all concurrent ones span an eviction, without end |

**Cost.** One more round trip for such a read, and up to four lower bounds for each account. Until `zimra upgrade finalize`, it is refused as before.

**Tests.** `feed_loads_and_keeps_its_counts_while_another_account_causes_evictions` and `lower_bound_is_no_entry_but_raises_the_next`.
