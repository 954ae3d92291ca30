# The last posts of a hidden account stayed readable

feed-1. Found by a model tester of feeds.

**Symptom.** After a suspension or deletion within 400 ms of a post, followers could still read, like and repost it.

**Cause.** A notice attached new posts at the head's current revision, even if that head was hidden, and a reader trusts every cached post of its revision.

**Fix.** No post is cached at a hidden revision: both producers ask `AuthorHead::get_visible_revision`, and a receiver drops what 0.6.0 attaches to a hidden head. Testing the feed's `is_hidden` instead would have left out readers who do not follow, whose second read hit the same copy.

**Cost.** None.

**Tests.** Seen to fail without the fix: `posts_whose_notice_follows_a_suspension_are_hidden_on_every_path`.
