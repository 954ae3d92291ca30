# A list cost its rows times the account's blocks (limit-4)

**Found by** a model tester of the documented limits.

**Symptom.** An account with 9,999 mutual blocks listed 200 active groups of a far cell from six devices. Unrelated sends failed in both cells.

**Cause.** For each row with a message of an unknown sender, the holder sent all blocks to the group's cell, which looked each up. The holder and every replica then hashed them, to detect a change.

**Fix.** A reader with over 64 blocks asks for the senders of the messages instead, and looks those up in its own cell. The command that stores the result has the senders too, and applies
the blocks of that moment, so it needs no hash. A reader with few blocks still sends them, which spares the group's cell a read when none of them is a participant.

**Cost.** With over 64 blocks, each such unread message is read once after a change of blocks, possibly from the archive. Cells keep the old calls until `upgrade finalize`.

**Test.** `list_of_an_account_with_the_most_blocks_is_exact_on_a_slow_link`.
