# A live cell was created again after a directory recovery

- **Found by:** a model tester of the operator's tools (operator3-7).
- **Symptom:** Two groups served one cell, and account ids were reused.
- **Cause:** The surviving voter lacked the entry of the cell, and nothing claimed it again.
- **Fix:** `recover --directory-shard` registers every active cell with a reachable replica, at one request per cell. Still open: a cell without a reachable replica gets no entry until the command is repeated, and the shard accepts other claims before the registration ends.
- **Test:** `recovered_directory_shard_has_the_cell_that_its_voter_missed`
