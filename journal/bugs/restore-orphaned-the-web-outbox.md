# A restore made the web client drop its unsent text

Found by a model tester of the clients, in Chromium on real processes.

**Symptom.** Posts and messages that were written during the outage vanished, and stayed in local storage after Sign out.

**Cause.** The outbox and the drafts were stored by account id, which a restore changes.

**Fix.** The entries move to the new id, also after a new sign-in with the same handle. Drafts are stored by session. A message whose conversation id is gone is shown in the list of chats.

**Tests.** "unsent text of an id from before a restore is sent or shown" failed without the fix. The tester's script, with a real restore, passes.
