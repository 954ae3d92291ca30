# A deleted account joined groups and accepted messages

history-2, social-3. Found by model testers of histories and of the social features.

**Symptom.** An account that was added during or after its deletion stayed a member, and could become the only admin. A new direct conversation with it accepted messages.

**Cause.** The erasure listed the account's conversations once.

**Fix.** Each later join starts the erasure of that conversation again, which leaves the group or closes the direct conversation. A join during an erasure is kept in a table of its own, because the progress of a step in flight would overwrite it. Creating a direct conversation with a deleted peer closes it before the reply. `SetRules` restarts the erasure of all deleted accounts, so existing groups get a live admin.

**Cost.** The upgrade reads the conversations of deleted accounts once more, in the background. Adding a deleted account to a group still gets 204, and it is a member until its cell has the notice.

**Tests.** The three of `messaging/tests/deleted_members.rs`, and `upgrade_erases_the_conversations_that_a_deleted_account_had_joined`, fail without the fix.
