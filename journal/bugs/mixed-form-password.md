# A password of 0.3.0 in a mixed Unicode form matched only as typed

K17. Found by a model reviewer by reading.

**Cause.** 0.3.0 hashed a password as it was sent, and a sign-in can try only NFC, NFD and the form that it got.

**Fix.** A sign-in that matches in another form than NFC replaces the stored hash with that of NFC, which it has computed anyway. The salt stays, so
concurrent verifications remain valid.

**Test.** `password_that_was_stored_in_a_mixed_form_works_in_every_form_after_a_sign_in` failed before.

**Open** until that sign-in: `mixed_form_password_matches_in_every_form_before_a_sign_in` is expected to fail.

**Why no complete fix exists.** Only the Argon2id output is stored, and the outputs of two forms are unrelated. So each candidate form costs one hash. A password with n accented letters has at least
2^n forms, and refusing a wrong one means trying them all. The test's password of eight letters has at least 128.

A search of a bounded number of forms would help short passwords, and was not built. No stored hash says which version made it, so anyone could multiply the cost of a guess at any account by that bound, in the queue that all sign-ins share.
