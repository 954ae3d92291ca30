# A follow from before 0.5.0 has no start

**Open.** The rest of [K11](sparse-feed-had-wrong-posts.md), noted by a model reviewer.

**Symptom.** A sparse feed can continue with an author's posts from before such a follow, as in 0.4.0. They are live posts of a followed author, but the feed never held them.

**Why no fix exists.** Take two authors with 50 posts each. In one history the reader follows the first after 30 posts and the second at once, and in another the reverse. Once 200 further entries
have displaced them, 0.4.0 has stored the same feed for both. Any start that an upgrade assigns adds posts to one history, or removes delivered ones from the other. Showing too many is the milder error.

**Test.** `sparse_feed_has_no_post_from_before_an_old_follow` is expected to fail.
