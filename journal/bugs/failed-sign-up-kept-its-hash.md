# A failed sign-up left a password hash for good

K29. Found by a model reviewer by reading.

**Symptom.** A sign-up that was interrupted, or lost the race for its handle, left an account that nobody could reach or delete.

**Cause.** The account commits before the handle is claimed, and nothing collected it.

**Fix.** The cell lists each account until its first session, and the upgrade lists the old ones. Every 20 s the holder claims the handle of each. If
another account owns it, the cell deletes this one. Otherwise the sign-up is complete, which its unknown outcome permits. To delete an account whose
handle is free would let a late claim give the handle to a deleted account.

**Test.** `sign_up_that_loses_its_handle_leaves_no_password_hash` failed before.

**Cost.** After the upgrade, an old interrupted sign-up takes its handle if that is still free.
