# A repeated password change got 409 in a cluster that 0.4.0 had restored

clients9-3. Found by a model tester of the clients. A regression that was never released.

**Cause.** [The salt](values-that-survived-a-restore.md) now covers the account's original id, and 0.4.0 covered its current one.

**Fix.** A conflicting key is tried with that salt too.

**Test.** `password_change_that_0_4_0_stored_after_a_restore_can_be_repeated` failed before. At first it passed without the fix, because the test cluster ignored `restore_generation`.

**Cost.** In a restored cluster, a password change with a reused key takes three more hashes for each configured cost.
