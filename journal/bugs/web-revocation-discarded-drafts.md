# A restore discarded drafts if the sign-in was after the backup

clients9-5. Found by a model tester of the clients.

**Cause.** The token got 401, and the end of a session clears the tab's drafts, so that the next user sees none.

**Fix.** At a revocation, each open tab moves its drafts to the account's outbox as refused entries. A sign-out or the account's deletion still discards them.

**Test.** "the drafts of all tabs survive a revocation, but no sign-out" failed before.

**Cost.** After a revocation, drafts stay in the browser's storage, as unsent messages do.
