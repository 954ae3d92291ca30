# A repeat shared a private read position (record-1, chat-4)

**Found by** two model testers, one of them with a checker of recorded requests.

**Symptom.** After four other writes of positions and the end of a block or of privacy, the repeat showed the peer a position that the first copy had withheld.

**Cause.** Positions store no success, because raising one twice is harmless. But what they share depends on the current settings.

**Fix.** A write that withholds a position stores its success, in the stream that every copy already searches for a refusal.

**Rejected.** A highest withheld position for each row needs no archive, but would also withhold a new write of that position.

**Cost.** One stored result for each such write. Sends in the conversations that this account owns then look up a refusal in the cell, as after any refusal.

**Test.** `every_declared_write_keeps_the_contract`.
