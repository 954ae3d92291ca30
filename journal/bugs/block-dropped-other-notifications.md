# A block dropped the notifications of other accounts' likes

feed-4. Found by a model tester of feeds.

**Symptom.** Three accounts liked a post, the last one blocked its author, and only one was notified.

**Cause.** Likes merge into one row, which was discarded if its last actor was blocked.

**Fix.** A row of several likes stays. Each of them preceded the block, so the result is that of a block just after the notification: the page hides the last actor's names. Subtracting that actor was rejected, because the row names no other, and a page omits an item of one blocked actor. Follows and reposts now name each actor, so exactly the blocked ones are dropped.

**Cost.** None.

**Tests.** Seen to fail without the fix: `block_of_the_last_actor_keeps_the_notification_of_the_others`.
