# A recovered directory shard gave a live account's handle away

**Found by** a model tester of the core, on real processes (core7-9).

**Symptom.** After `recover --directory-shard`, an account of a healthy cell got 401 for its sign-in, and a stranger signed up with its handle.

**Cause.** The registration restored the entries of cells, but not those of handles.

**Fix.** It also asks each cell for the handles of its finished sign-ups, in pages. Until every cell with a reachable replica has answered, a handle without an entry gets a retry signal.

**Cost.** Each recovered shard reads all handles once. Sign-ups, new cells and the announcements of recovered cells wait until those cells are available, after a `recover` if necessary.

## A handle in an unreachable cell

A handle could still be taken while every replica of its cell was unreachable too. The shard cannot tell that from a handle that never existed, so it must accept a taken handle or refuse all.
A model reviewer saw that accepting is worse than it seemed: the lost satellites may return, and the handle then has two live owners.

**Fix.** Unknown handles wait for the condition of new cells: all satellites but one have answered or are retired.

**Cost.** After a directory recovery with two or more silent satellites, nobody signs up until the operator retires or restarts them, and the sign-in of an unknown handle gets 503 instead of 401.
Five tests that signed up in that state now retire the lost satellites first.

**Open.** The handle of a destroyed cell becomes free, as does that of a deleted account. Keeping the latter in its cell was built, and failed two tests of the promise that a deletion erases it there.
A keyed hash would keep that promise, but needs the key in the deletion's command, a second kind of directory key that each claim also checks, and a new call. That was not built.

`handle_in_an_unreachable_cell_is_not_taken_after_a_directory_recovery` was an expected failure, and passes.

**Test of the first fix.** `recovered_directory_shard_gives_nobody_the_handle_that_its_voter_missed` failed without the fix.
