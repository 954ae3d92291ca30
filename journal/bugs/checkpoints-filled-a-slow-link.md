# Checkpoints that never finished filled a slow link (history12-1)

**Found by** a model tester of the promises, on real processes. Version 0.4.0 has it too.

**Symptom.** With links of 10 Mbit/s and tenures of 10 s, an idle cell with a tail of 25 MB made no handoff, archived nothing and kept a dead voter, for all of 400 s.

**Cause.** The schedule moved on before any checkpoint was complete, and the holder cancelled each. Their windows queued 3 MiB in front of every archive batch, so those timed out and the tail never shrank.

**Fix.** A stream halves its window when an acknowledgement takes over a second. While a voter is unreachable, the holder also finishes one checkpoint that the placement has dropped, and makes its receiver a voter.

**Result.** The tester's script passes. The dead voter was replaced after 80 s with the window alone, and after 110 s with both changes, in one run each. So the second change showed no gain there, and only its test
shows it. Both exceed the documented 10 s, which this link cannot meet: one copy alone takes 20 s.

**Failed attempt.** Halving at every late acknowledgement starved a receiver with a slow disk, which `slow_receiver_limits_the_window_and_gets_no_chunk_twice` showed.

**Cost.** A checkpoint yields to other bulk traffic on a full link. A cell still makes no handoff while it is too large to copy within the tenures of its next voters.

**Tests.** `checkpoints_queue_at_most_three_seconds_of_a_slow_link` and `lost_voter_is_replaced_although_each_placement_ends_before_its_checkpoints` failed without the fix.
