# A follow counted deleted posts among its 20

history-6. Found by a model tester of request histories, on real processes.

**Symptom.** A follow delivered nothing if the author's newest 20 posts were deleted.

**Cause.** It went back 20 numbers.

**Fix.** It goes back 20 live posts, from the rules of 0.5.0 on. A ring entry has no number of its own, so each deleted post between them takes a hidden entry.
So a follow reaches back 200 numbers at most, which is the documented size of a feed.

**Tests.** `follow_delivers_the_latest_twenty_live_posts` failed without the fix. The model of `random_histories_match_the_model` now counts live posts.
