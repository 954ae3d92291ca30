# A burst of posts lost mentions

limit-8. Found by a model tester of limits.

**Symptom.** Of 40,000 acknowledged posts, 16,800 notified nobody, and a later account's mention waited for the end of the load.

**Cause.** The cell dropped mentions beyond 16,384 posts. Its holder took the 128 lowest keys and waited for all of them, as it did for incomplete counts and for reply links.

**Fix.** The cell drops nothing. `admit_post` refuses a post once its author has as many waiting as remain free, so busy accounts always leave room. All those tables now use `drain_table`: first attempts run in the order of discovery, and failing keys have a window of their own. A new holder treats all but the newest 512 posts as failing, because it would otherwise spend its lease on their timeouts.

**Cost.** A post with mentions can get a retry signal. One account can have 512 in progress, and 8,192 for a shard that is down.

**Tests.** Seen to fail without the fix: `mentions_of_an_unreachable_shard_are_kept_and_delay_no_others`.
