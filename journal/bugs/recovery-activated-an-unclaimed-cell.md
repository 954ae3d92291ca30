# A recovery activated a cell that the directory did not name

**Found by** a model tester of the core, on real processes (core5-1).

**Symptom.** A cell's creator crashed, and the operator ran `recover`. Later the cell was created a second time, tokens alternated between 200 and 401, and the status was healthy.

**Cause.** The first command of a forced recovery activates the group, and an active group never claimed the cell.

**Fix.** An inactive replica claims the cell before it starts the recovery, and refuses if another attempt has won.

**Cost.** Such a recovery needs the cell's directory shard.

**Test.** `recovered_creation_attempt_is_named_by_the_directory` in `zimra-sim`, which failed without the fix.
