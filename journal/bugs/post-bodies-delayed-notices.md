# Post bodies delayed feeds

clients3-1, clients3-3, and the long posts of L7. Found by a model tester of the outbox's new budget. The first was a regression of that budget.

**Symptom.** With 300 authors of 16 KB posts, a short post reached a feed after 13 s. After one crash, 2.5 MB of posts took 22-27 s.

**Cause.** Bodies count toward a step once for each satellite, so they used all of it. A retry carried them once for each cell.

**Fix.** Bodies only fill caches. A retry has none, and a first attempt has none once half of its step or window is used.

**Cost.** Readers of those posts fetch them from the author's cell.

**Tests.** `bodies_of_long_posts_delay_no_notice` and `backlog_of_long_posts_is_sent_within_the_bound_of_a_link` fail without the fix.
