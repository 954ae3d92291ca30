# A recovery deleted an account whose sign-up was interrupted (lease-1)

**Found by** a model tester of leases, who killed a cluster during sign-ups.

**Symptom.** After an acknowledged recovery, the next sign-in deleted the account, and the cell skipped its message numbers.

**Cause.** The directory identifies a sign-up by the salt of its first password. A recovery replaced that salt, but left the account among the unfinished sign-ups.
The next claim had another salt, which passed for another history of the cell. The tick that finishes such sign-ups never ran in leases under 20 s.

**Fix.** A recovery finishes the sign-up. `find_sign_up_hash` is the only source of a claim, and returns nothing for an account with a session or a code of its own, which covers the state that 0.6.0 left.
Each lease starts by finishing its cell's sign-ups.

**Cost.** None for a cell without unfinished sign-ups.

**Tests.** `recovery_of_an_interrupted_sign_up_keeps_the_account`, `sign_up_is_finished_in_leases_that_end_before_a_tick`. The test host now fails on a second claim with another salt.
