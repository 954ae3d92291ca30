# Like and Repost showed wrong states and counts

web-12, web-13. Found by model testers of the web client.

**Symptom.** Two reposts; a count of 2 for one like; a heart beside the old count.

**Cause.** A like changed the stored count, whether or not it had changed anything. Only the feed loaded other devices' likes, and nothing loaded reposts.

**Fix.** The user's likes and posts load again when a post's counts change. [No stored count is changed](../web-client.md#likes-and-reposts).

**Tests.** Seen to fail without the fix: "Repost shows its state, and a second click undoes it", "a thread shows the like of another device once", "the count has an own like that the feed's counts lack".

**Cost.** Four reads of a post after a like or repost, and the user's own posts back to the oldest shown post that has a repost.
