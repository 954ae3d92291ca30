# A block did not stop messages in a shared group

L9. Found by a model tester by reading the documents. **Partly open.**

**Symptom.** Two accounts that shared a group could go on messaging each other after a block.

**Cause.** Only direct conversations checked blocks.

**Fix.** From the rules of 0.5.0, a message gets 403 `blocked` if its sender has a block with every other member. The group's cell knows a block if it is the
home of either account, which fails only after the creator has left or in a larger group.

**Test.** `block_stops_messages_in_a_shared_group` failed before.

**Open.** With a third member, the blocker still gets the message. To hide it breaks P2: every member has the same records, with no gap. To refuse it lets
any one member silence all 1,023 others by blocking them, and no admin can see who did, which is worse than the bug. Neither was built.
`block_hides_messages_in_a_shared_group_with_a_third_member` is expected to fail.

A former member's `members: []` (L9) is no bug: a member reads from joining to leaving, and `list_roles` withholds the later members on purpose.
