# A new directory shard needed `zimra recover` after one crash

**Found by** the model that wrote the fix in emptied-voter-counted-as-good.md, which introduced it, by reading. Reproduced on simulated engines.

**Symptom.** A new shard's first holder restarted before a follower had its first entry. The shard stayed unavailable.

**Cause.** Both followers had only the initial state, and so counted as two bad disks.

**Fix.** Until a voter or an arbiter shows that the shard has committed an entry, a recovery counts as its first election: empty disks are permitted, and every witness must answer.
Cells have no such state. Their first holder is the only voter, and an emptied voter has no history, whatever term it learns.

**Tests.** `fixed_group_whose_first_entry_is_only_on_its_holder_survives_a_restart` and `new_fixed_group_survives_a_restart_at_each_step_of_its_first_election` fail without the fix.
`emptied_voter_of_a_cell_stays_bad_after_it_learns_the_term` passed before it too.
