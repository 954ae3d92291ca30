# Notifications kept deleted posts, and lost their position

web-14, web-18. Found by model testers of the web client.

**Symptom.** The badge stayed 1 with nothing behind it. A new item cut the list to 20.

**Cause.** No event reports a removed item, and the list was rebuilt from one page whenever `last_sequence` changed.

**Fix.** The first page loads every 10 s while it has unread items or is shown. The screen loads back to its oldest item, and keeps its elements. The notification of an undone like, repost or follow still stays: the API promises one for each cause, and a merged item does not store its actors.

**Tests.** Seen to fail without the fix: "the badge and the list drop a deleted mention", "a new notification keeps the list and its position".

**Cost.** That request, and the further pages of a long list.
