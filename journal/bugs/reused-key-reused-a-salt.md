# A password change with a former key ended no recovery code (feed-13)

**Found by** a model tester of feeds and accounts.

**Symptom.** After a second change with the key of the first, an earlier code still took over the account.

**Cause.** The stored salt derived from the key. Codes, password verdicts, sign-in results and `NormalizePassword` all identify a password by its salt.

**Fix.** The stored hash has a random salt. Only the write's fingerprint uses the one from the key. Removing the codes in the command would have left the three other uses.

**Cost.** A fourth Argon2id hash for a change with a key, in two rounds instead of one.

**Test.** `password_change_with_a_former_key_ends_all_codes`.
