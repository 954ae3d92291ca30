# A password of 0.3.0 in a mixed Unicode form matched only as typed

K17. Found by a model reviewer by reading.

**Cause.** 0.3.0 hashed a password as it was sent, and a sign-in can try only NFC, NFD and the form that it got.

**Fix.** A sign-in that matches in another form than NFC replaces the stored hash with that of NFC, which it has computed anyway. The salt stays, so
concurrent verifications remain valid. Until that sign-in no fix exists: the hash does not reveal the form, and the forms grow exponentially with the length.

**Test.** `password_that_was_stored_in_a_mixed_form_works_in_every_form_after_a_sign_in` failed before.
