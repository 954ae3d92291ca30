# A failover skipped a round of notifications

feed-5. Found by a model tester of feeds.

**Symptom.** A notification of twelve likes took 40 s.

**Cause.** Rounds were instants of the wall clock. One that passed without a holder, or whose command failed, was skipped.

**Fix.** Rounds follow the cell's clock, which stands still without a holder, and each step is repeated until it commits. A new holder appends all merging notifications at once. Publishing the counts then too was rejected: with short tenures it doubles their notices, and a change's two rounds must be apart.

**Cost.** A handoff ends the merging early. A cell with changed counts commits its clock every 5 s.

**Tests.** Seen to fail without the fix: `no_lease_change_or_clock_step_postpones_a_notification` and `refused_round_is_repeated_at_once`.
