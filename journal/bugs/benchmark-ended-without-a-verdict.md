# The benchmark could end, or pass, without a verdict

**Found by** a model that read the checks of 0.6.0 (`N1` to `N4`).

| Symptom | Cause | Fix |
|---|---|---|
| The largest run had no verdict and no history. | A generator 5 s behind, a failed read of a follower's feed, or a dead generator was an error, and the histories were temporary files. | A late generator stops only its load, and fails the criterion `generators.stopped`. The others outlive a dead one. Histories are written outside the temporary directory, so no exit has to save them. |
| `check` printed "were kept" for a history without final reads, and a cluster that never settled had only late deliveries. | The verdict was the absence of violations. | The checker counts the acknowledged writes without a final read, the readers without settled reads, and the truncated files. Any of them gives the outcome "unchecked", with exit code 5. |
| A file, like or read position that a later fault lost went unnoticed. | Only messages and posts were read back, and a batch of positions was recorded as its first item. | Each writer reads all three back, and every position of a batch is recorded. |
| One mismatch in the simulator's final reads left 31 writes unverified. | It ended the reads of all accounts. | A mismatch is recorded, and the reads continue. |

The checker is sound only for a complete history. So with a truncated file it prints its violations, but the outcome stays "unchecked". A part that dies ends the others after their
read-back, with `UNCHECKED` and their histories.

**Not covered.** A delivery position is visible only to the peer. It is checked never to fall, but not to arrive.

**Cost.** Every run leaves its histories in `--temp-dir`, unless it has `--history`.

**Tests.** `generator_that_falls_behind_stops_its_load_and_reads_its_writes_back`, `run_with_a_dead_generator_is_unchecked_and_the_others_read_their_writes_back`,
`run_keeps_the_promises_and_its_history_can_be_checked`, `tests/checker/final_reads.rs` of `zimra-history`, and `mismatch_in_the_final_reads_leaves_no_write_unverified`.
