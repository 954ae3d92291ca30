# `archive.corrupt` could leave no room for the repair

L3. Found by a model reading the code.

**Symptom.** A replaced store's files stayed for 12 hours, so a store that used half of its disk could not be copied again.

**Cause.** Only a timer deleted them.

**Fix.** They are deleted at once when a write or a purge finds less than 256 MiB free beyond its own need.

**Cost.** An operator may not find the files on a nearly full disk.

**Tests.** `files_of_a_corrupt_store_make_room_for_its_repair` fails without the fix.
