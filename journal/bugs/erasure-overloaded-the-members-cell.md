# An account's erasure overloaded the cell of its groups' members

clients5-3. Found by a model tester of the outbox, on real processes.

**Symptom.** With 128 groups in 128 cells and all members in one, new messages were 34-60 s late, and other users' sends failed.

**Cause.** Erasures were paced by each group's worker, so together they offered the members' cell many times what it applies.

**Fix.** The concurrent calls of the deleted account's cell share one rate, and start 5 ms apart. Sharing the rate alone left a delay of 15 s, because all calls began with a step at once.
With both, the script's longest delay is 0.7 s and no send fails. That run still had one election, at a load average of 47 on 32 cores.

**Cost.** Such an erasure takes longer: about 100 messages a second in groups of 1,000. Accounts of different cells that are deleted together still add up.

**Test.** `erasures_in_the_groups_of_many_cells_share_one_rate` fails without the calls' spacing.
