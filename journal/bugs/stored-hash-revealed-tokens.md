# A cell's data, the id key and a guessed key revealed a token (W8)

**Found by** a review of the limits in the manual.

**Cause.** A token derives from the id key, the sign-in's key and the password's Argon2id output, so that a repeat returns it again. The cell stored that output.

**Fix.** The cell stores a SHA-256 hash of the output, with a prefix that makes the conversion idempotent. Tokens keep their formula, so existing sessions are covered and their repeats still match.
The finalization of the upgrade converts all accounts.

**Rejected.** A token from the password itself would let its stored hash test guesses at the speed of SHA-256. A second Argon2id output would double the cost of a sign-in.

**Cost.** One pass over a cell's accounts at the finalization. Older backups, and logs until they are replaced, keep the outputs.

**Test.** `stored_hash_and_the_id_key_reveal_no_token`.
