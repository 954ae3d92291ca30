# One account counted as several actors

feed-7. Found by a model tester of feeds.

**Symptom.** Three reposts by one account gave an `actor_count` of 3, and the item survived a block. Repeated follows did the same once the feed had reused the slot.

**Cause.** Merging added the counts without knowing the actors.

**Fix.** A follow or repost travels in a row that names its actor, and the recipient's cell remembers the actors of a merging item. Comparing only the last actor fails for two accounts in turn. Likes stay merged, because only an account's first one notifies.

**Cost.** About 25 bytes in a batch for each follow or repost, and a row in the recipient's cell for up to 20 s.

**Tests.** Seen to fail without the fix: `repeated_reposts_and_follows_count_each_account_once_in_an_item`.
