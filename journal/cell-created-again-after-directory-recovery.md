# A live cell was created again after a directory recovery

**Found by** a model tester of the operator's tools, on real processes (operator3-7).

**Symptom.** Long after `recover --directory-shard`, two groups served one cell, account ids were reused, and the status was healthy.

**Cause.** The surviving voter had missed the cell's claim, and an active cell never claimed again.

**Fix.**

- The forced recovery's first command marks the shard as incomplete. It then answers `unavailable` for a cell without an entry.
- `recover` registers every reported cell, and clears the mark unless the unreachable satellites could be all three voters of a cell.
- A restarted replica repeats its cell's claim after 5 s. That covers a cell that was hidden on two hosts during a drain, and entries that 0.4.0 lost.
- `status` lists an incomplete shard, and a served cell whose attempt the directory does not name.

**First attempt.** Only the registration, after the shard already served. It left a window, and skipped unreachable cells silently.
The second repeated the claim after every election. It gave up when the replica moved, and added calls to each failover; the simulated
`busy_owner_loses_power_and_no_write_fails`, which has no margin, failed with it.

**Cost.** One directory read for each replica at a start. No new cell in a recovered shard while three hosts are down.

**What remains.** A cell that was on two hosts, which are both lost with the two directory voters, is created again by a sign-up before it returns. The status then lists it.
Requiring every satellite would prevent that, but would stop the creation of cells after every loss of two hosts.

**Tests.** Each failed without its part of the fix: `recovered_directory_shard_has_the_cell_that_its_voter_missed`,
`recovered_directory_shard_creates_no_cell_while_one_may_be_unreachable`, `cell_that_returns_after_the_registration_claims_its_entry_again`.
