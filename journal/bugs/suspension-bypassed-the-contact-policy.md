# A stranger opened a conversation during a suspension

**Found by** a model tester of conversations (`chat-3`).

**Symptom.** An account with `conversations_from: following` had a stranger's conversation after its reinstatement.

**Cause.** The account's cell answered "hidden" before it tested the policy, and only groups refuse a hidden account.

**Fix.** The answer says both. A group still gets 404, and a direct conversation 403 `blocked`. Testing the policy first would have let a suspended member become an admin, since a promotion ignores the policy.

**Test.** `stranger_opens_no_conversation_during_a_suspension` failed before.
