# A late call between cells stored a refused message, and added a member despite a block

history9-2. Found by a model tester of request histories, on real processes, with a proxy that delayed one link by 6 s.

**Symptom.** A send got `outcome_unknown`, and after a suspension 403 "use a new key". Its delayed call then stored it, beside the copy with the new key. A delayed addition to a group passed a later block.

**Cause.** Both checks ran only in the caller's cell. The suspension asked the target whether it had the key, which stopped no later call.

| Write | Fix |
|---|---|
| Message, message deletion, change to a group | Before a suspension's refusal is final, the conversation's cell commits it, unless it has accepted the key. A change that is older than the group's last 1,024 is now recognized too. |
| Post | The same in the author's cell, which a previous holder's call can reach late. |
| Every write | The refusal is not final while a handler of the same key runs, such as a follow that waits for its author's cell. The repeat gets `outcome_unknown` until then. |
| Addition, group message | The command checks the blocks that the group's cell has. For the others, that cell asks the caller's when the call arrives. |

**A race that breaks no promise.** For a group in a third cell, a block can be acknowledged between that answer and the commit. The caller's cell commits a block before its acknowledgement, so that request
began earlier, and the two are concurrent. The result is that of the request followed by the block, which removes no member or message. Only its visibility is later, which the guarantees allow for another
account's write and for one without an answer. `addition_that_a_third_cell_is_committing_precedes_a_concurrent_block` reproduces the race, and shows that neither a repeat nor a later request passes the block.

**Tests.** The six that this fix added in `messaging/tests/late_calls.rs` failed before.

**Cost.** A final refusal takes up to two commits and a token of the rate limit. An addition takes one more round trip if neither account lives in the group's cell. So does a message from another cell if no other
unblocked member lives in the group's cell. Each write with a key has an entry of a hash table while it runs. None of this was measured.
