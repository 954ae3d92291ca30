# After a follow, a feed kept a post's old counts

feed-3. Found by a model tester of feeds.

**Symptom.** A feed showed 1 of 6 likes for good.

**Cause.** A follow brought the unarchived counts of the last 20 numbers, but delivered the last 20 live posts. A read by id also trusted the copy of any older post of a followed author.

**Fix.** The reply to a follow covers exactly the delivered posts, and marks those whose counts are archived. The follower's holder fetches those of which it has a copy or an entry, and the mark makes later holders distrust their copies. A read by id trusts notices only for posts in the reader's feed, so the 4,096 newest posts of a notice suffice too.

**Cost.** Such a follow takes a further round trip, and gets a retry signal while two archive holders are down. A followed author's post outside the feed is confirmed every 5 s, like a stranger's.

**Tests.** Seen to fail without the fix: `follow_updates_the_counts_of_every_post_that_it_delivers` and `read_by_id_has_the_counts_of_a_followed_post_that_no_feed_has`.
