# A late reply returned a deleted post to its feed

Found by a model tester of the web client, in Chromium on real processes. web7-7.

**Symptom.** A post that another device had deleted stayed in its author's open feed.

**Cause.** The feed inserted the result of a send without regard to its own requests. The earlier fix, a read of the post, only narrowed that race.

**Fix.** An acknowledgement only starts a refresh, so the feed shows nothing but pages of `/feed`, loaded one at a time. A thread reads a new reply in its refresh. A post that this page deleted stays hidden if a late page has it. The outbox's read is gone.

**Tests.** Seen to fail without the fix, in tests/browser: "no late reply returns a post that the feed has removed" and "a late page does not show a reply that the user deleted". The tester's script passes.

**Cost.** A sent post is absent from its acknowledgement until that refresh ends, normally one round trip. To fit the client's size limit, Show more now uses the feed's reload, so it fetches the shown posts again.
