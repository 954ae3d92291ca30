# A recovered directory shard gave a live account's handle away

**Found by** a model tester of the core, on real processes (core7-9).

**Symptom.** After `recover --directory-shard`, an account of a healthy cell got 401 for its sign-in, and a stranger signed up with its handle.

**Cause.** The registration restored the entries of cells, but not those of handles.

**Fix.** It also asks each cell for the handles of its finished sign-ups, in pages. Until every cell with a reachable replica has answered, a handle without an entry gets a retry signal.

**Cost.** Each recovered shard reads all handles once. Sign-ups, new cells and the announcements of recovered cells wait until those cells are available, after a `recover` if necessary.

**Limits.** Waiting for all satellites would permit no sign-up while the lost hosts are down. So a handle can still be taken while every replica of its cell is unreachable too. That case has no test. The lost handle of a deleted account
becomes free.

**Test.** `recovered_directory_shard_gives_nobody_the_handle_that_its_voter_missed` failed without the fix.
