# One crash made a post's counts disappear

feed-16. Found by a model tester of feeds.

**Symptom.** A reader who had seen a like got the post without `counts`.

**Cause.** The search for archived counts had one attempt. The reader's cell took the result for current, although it had evicted its own entry.

**Fix.** The search is repeated after 500 ms. A body whose search has failed carries counts of version 0, so that `commit_counts`, which every read passes, replaces them with the cell's entry or returns a retry signal. Such a copy always leaves the cache at the next tick.

**Cost.** While two archive holders are down, a read of old posts waits 1 s instead of 600 ms, and could get 503, until the second search [needed only one holder](outage-failed-notification-pages.md).

**Tests.** Seen to fail without the fix: `failed_search_never_hides_counts_whose_entry_was_evicted` and `search_whose_calls_are_lost_is_repeated_within_the_read`.
