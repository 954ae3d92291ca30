# A send at a handoff did not raise its read position

**Found by** simulator seed 20153. It broke P3. No release had it.

**Symptom.** After the acknowledgement of message 15, its sender's read position stayed at 14.

**Cause.** The sender's cell was handed off while the send waited for a far conversation. The next holder detached the position for a send with `read_sequence`, and then merged the first send,
which therefore raised nothing. The former holder asked its own replica whether it had to raise the position, and that replica lagged.

**Fix.** Only a holder concludes that a position is not detached. A former holder raises it, unless its replica shows it raised.

**Cost.** One more call to the next holder, for a far send that spans a handoff.

**Test.** `send_raises_a_position_that_the_next_holder_detaches_meanwhile` fails without the fix.
