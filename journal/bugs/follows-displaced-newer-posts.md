# Twenty follows pushed newer posts out of a feed

feed-6. Found by a model tester of feeds.

**Symptom.** After 20 follows of accounts with older posts, a feed had 19 of a friend's 60 newer ones. Separately, two displaced posts of one author once had the opposite order of its profile.

**Cause.** The feed continued with 200 evicted posts, for which the sources took turns, and sorted them by time only afterwards. That sort also trusted the wall clocks within one author's posts.

**Fix.** A feed that follows have filled continues with the newest 200 of all sources, which a merge finds in rounds. Remembering the posts that had arrived normally was rejected: it needs state for each feed, and misses the newer posts that an earlier follow delivered. In the sort, no post is newer than a later one of its author.

**Cost.** Such a page reads up to five rounds of 600 posts, mostly from the cache after the first page. With over 600 sources, a round reads one post of each. Up to three more rounds pass deleted posts, and the feed omits what lies behind those. Only the posts that the page returns now commit their counts.

**Tests.** Seen to fail without the fix: `many_follows_displace_no_newer_post` and `evicted_posts_of_one_author_keep_their_order_after_a_clock_step`.
