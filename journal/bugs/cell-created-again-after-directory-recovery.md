# A live cell was created again after a directory recovery

**Found by** a model tester of the operator's tools, on real processes (operator3-7). A model tester of the core broke the first fix (core6-1).

**Symptom.** Long after `recover --directory-shard`, two groups served one cell, account ids were reused, and the status was healthy.

**Cause.** The surviving voter had missed the cell's claim, and an active cell never claimed again.

**Fix.**

- The forced recovery's first command marks the shard as incomplete. It then answers `unavailable` for a cell without an entry.
- The shard's holder asks every satellite for its replicas, registers them, and clears the mark once at most one satellite is silent.
- A restarted replica repeats its cell's claim after 5 s. That covers entries that 0.4.0 lost, and a disk that is put back later.
- `status` lists an incomplete shard, and a served cell whose attempt the directory does not name.

**Earlier attempts.** The first had only the registration, after the shard already served. It left a window, and skipped unreachable cells silently.
The second repeated the claim after every election. It gave up when the replica moved, and added calls to each failover; the simulated
`busy_owner_loses_power_and_no_write_fails`, which has no margin, failed with it.

The third let `recover` clear the mark unless three hosts were unreachable. But a voter lags because its host is down, and with three hosts every cell is then on the
other two, so the guard missed the usual case.

**Cost.** One directory read for each replica at a start. A recovered shard permits no new cell until the lost satellites run again.

A cell whose replicas were all lost, together with its entry, is created again, but [with other ids](lost-cell-reused-its-ids.md).

**Tests.** Each failed without its part of the fix: `recovered_directory_shard_has_the_cell_that_its_voter_missed`,
`recovered_directory_shard_creates_no_cell_while_one_may_be_unreachable`, `cell_that_returns_after_the_registration_claims_its_entry_again`.
