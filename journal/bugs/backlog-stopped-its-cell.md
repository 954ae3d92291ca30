# Retries of a group's notices stopped their cell

stress-3. Found by a model tester under stress.

**Symptom.** After one crash elsewhere, each holder of a cell with 30 groups in 1,000 cells grew to 3-4 GiB and lost its lease. So did 490 renames without a fault.

**Cause.** To retry one destination, the outbox built the envelopes of all of them, for 4,096 entries in one turn.

**Fix.** A retry builds only its destination's notice. Steps and windows are bounded by recipients and bytes, and accounts take turns.
Writes with a topic of their own are refused while the queue or backlog that they would join is too long.

**Cost.** A cell sends at most about 280,000 message notices a second. A burst of changes to large groups gets retry signals.

**Tests.** `burst_for_1000_cells_is_paced_and_holds_back_only_its_own_groups` and `unreachable_cells_bound_the_backlog_by_refusing_only_writes_that_concern_them`
fail without the fix. The script and its control pass, with a longest gap of 0.1 s.
