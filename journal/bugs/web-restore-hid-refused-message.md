# A restore hid refused messages and drafts

Found by a model tester of the web client, in Chromium on real processes. web7-5.

**Symptom.** No screen showed a refused message, though the badge counted it. A chat's draft was gone.

**Cause.** Only a send that got `not_found` marked its entry as an orphan, and a refused entry is not sent. A draft was stored under the old id of its screen.

**Fix.** The mark is gone: the list of chats shows every refused message whose conversation it lacks. When a tab finds that the account's id has changed, its drafts of chats and threads become refused entries, in that list and in the feed.

**Tests.** Seen to fail without the fix, in tests/browser: "a refused message and drafts are shown after a restore". With a real restore, the tester's script prints both texts in the list, with Retry and Discard. It still exits with 1, because it expects the draft in the text box of the restored chat. The API does not map an old id to a new one, so the user must copy the text.
