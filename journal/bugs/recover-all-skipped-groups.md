# `recover --all` exited with 0 while a cell was unavailable (ops-5)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A cell's voters returned on empty disks, and only a learner had its log. `status` named no lost voter, and `--all` printed "No group needs a recovery".
It did the same for a rolled-back cell, and `--plane` for a cell whose holder still served just after the loss. An error for one group hid the others' results.

**Cause.** The status relied on the election of the newest replica to name the missing voters, and a learner runs none. The command selected groups once, and checked only those.

**Fix.** A voter without a log counts as unreachable whenever the newest replica has one. The command repeats its selection until every group can commit or the timeout has passed,
prints the result of each group, and fails if any is an error. It leaves a rolled-back cell to `--cell`, since a newer replica may still return.

**Cost.** One more status request. A group that needs another remedy makes the command wait for its timeout.

**Tests.** `voters_with_empty_disks_are_listed_although_only_a_learner_has_a_log`, `recovery_of_all_groups_fails_for_a_cell_that_waits_for_one_voter` and
`status_says_that_a_cell_is_rolled_back_until_its_recovery` failed without the fix. No test aims at the moment just after a plane's loss.
