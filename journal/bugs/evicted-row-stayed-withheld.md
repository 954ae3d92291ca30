# An evicted row kept its withheld messages after the block

chat-10. Found by a model tester of conversations.

**Symptom.** A row left a list of 50,000, and the block ended. When the row returned, its `unread_count` was 1, not 4.

**Cause.** A change of blocks cleared the withheld set only of listed rows.

**Fix.** It clears that of evicted rows too, which are checked from their start when they return. The finalization clears the sets of evicted rows, and of accounts without a block.

**Cost.** None. A row that returned with a wrong count before the finalization, for an account that has another block, keeps it until it is read or a block changes.

**Test.** `withheld_messages_of_an_evicted_row_count_after_the_end_of_the_block` fails without the fix.
