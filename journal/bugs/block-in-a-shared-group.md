# A block did not stop messages in a shared group

L9. Found by a model tester by reading the documents.

**Symptom.** Two accounts that shared a group could go on messaging each other after a block.

**Cause.** Only direct conversations checked blocks.

**Fix.** From the rules of 0.5.0, a message gets 403 `blocked` if its sender has a block with every other member. The group's cell knows a block if it is the
home of either account. If that does not settle it, and the sender has any block, it asks the sender's cell, which costs that send one round trip.

**Tests.** `block_stops_messages_in_a_shared_group` and `block_stops_messages_in_a_group_whose_home_is_a_third_cell` failed before.

**With a third member, the blocker gets the message, and that is no bug.** Since 0.6.0 it gets the record [without its text](../../docs/safety.md#blocks). The report read "stops messages" in docs/api.md alone. At 0.4.0 (67027f3):

| Source | Text |
|---|---|
| The OpenAPI description of the route (`routes/graph.rs`) | A block "stops messages, group adds, follows and replies **between the two**". |
| The requirements, and P2 | "Every participant sees the same order, with no gaps". |
| docs/api.md, Routes | "A member reads from joining to leaving." `unread_count` counts all "others' records of the kind `text`". |
| The audit's `check_blocks` | "A **direct** message or reply is refused as `blocked` if, and only if, there is a block." |

So hiding the record from the blocker would break P2. Refusing it would stop a message to a third account, which no document promises, and would let one
member silence 1,023 others. The expected-failure test asserted that the record is hidden. `block_of_one_member_silences_no_other` now asserts that all members read it.

A former member's `members: []` (L9) is no bug: a member reads from joining to leaving, and `list_roles` withholds the later members on purpose.
