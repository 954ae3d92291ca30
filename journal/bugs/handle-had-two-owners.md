# A recovered directory shard gave a live account's handle away

**Found by** a model tester of the core, on real processes (core7-9).

**Symptom.** After `recover --directory-shard`, an account of a healthy cell got 401 for its sign-in, and a stranger signed up with its handle.

**Cause.** The registration restored the entries of cells, but not those of handles.

**Fix.** It also asks each cell for the handles of its finished sign-ups, in pages. Until every cell with a reachable replica has answered, a handle without an entry gets a retry signal.

**Cost.** Each recovered shard reads all handles once. Sign-ups, new cells and the announcements of recovered cells wait until those cells are available, after a `recover` if necessary.

**Open.** A handle can still be taken while every replica of its cell is unreachable too. `handle_in_an_unreachable_cell_is_not_taken_after_a_directory_recovery` shows it on real processes, and is expected to fail.
The lost handle of a deleted account becomes free.

No fix keeps sign-ups working after such a recovery. Stop host 3 of three. In one history, hosts 1 and 2 then create a cell with the handle `ada`; in the other, they do nothing. Both stop, and host 3 starts and is recovered.
Its disk and inputs are the same in both, so it gives the same answer to a sign-up as `ada`, and the same holds for every other handle. It can only accept a taken handle, or refuse all until the lost hosts are replaced.

**Test.** `recovered_directory_shard_gives_nobody_the_handle_that_its_voter_missed` failed without the fix.
