# A group refused a sender as blocked, although it had another member

record-9. Found by a model tester that checked its record of requests against the promises.

**Symptom.** A sender had a block with every member but one, whose cell had been unreachable since its addition. The message got a final 403 `blocked`.

**Cause.** The rule counted only confirmed members, although the group lists an unconfirmed one and later delivers the message to it.

**Fix.** `list_recipients` is the one list of a group's recipients, for messages, edits, reactions and titles, and for the blocks that another cell checks. It includes unconfirmed members from `Rules::V0_7` on.

**Test.** `unconfirmed_member_is_a_recipient_of_a_sender_that_all_others_have_blocked`.
