# A second forced recovery from an older replica reused ids, or lost to the first (K14, core5-4)

**Found by** a model reviewer, by reading, and by a model tester of the core, on real processes. There the first recovery's host made the running cell delete all of its replicas.

**Symptom.** A cell was recovered, lost again, and recovered from a replica that lacked the first recovery. It issued the first recovery's ids again. When the
first recovery's voters returned, they could overwrite the second.

**Cause.** Both recoveries started from about the same state, so both skipped the same numbers and chose about the same term.

**Fix.** The term is 3.5 x 10^13 for each recovery of the group, plus the wall time in units of 100 us (`recovery_term.rs`). A recovery reads the highest term from the arbiters
(lost-voters-that-start-first.md), and commits the skip once for each recovery that its state lacks. Recoveries that reach no common satellite have the same count, and the time orders them.
On three hosts that is the usual case, so `zimra recover` also keeps each recovery's lease number in its data directory, and passes it to the next.
A recovery no longer lets a tombstone remove the replica that it starts from, which the added requests would have made likely.

**Tests.** `later_of_two_recoveries_overwrites_the_earlier_one` and `recovery_from_before_the_previous_recovery_counts_both` fail without the fix, and so does
`second_recovery_on_another_host_issues_no_number_of_the_first_again`, on real processes. The tester's script keeps all 10 messages.
`recovery_from_a_replica_that_lacks_the_previous_recovery_issues_no_id_again` shows that two skips give new ids; its test cluster now repeats the skip as the engine does.

**Cost.** Lease numbers after a recovery have 14 digits, which adds 6 bytes to each entry and message of that group.

The directory now [records the count](../cell-progress-in-the-directory.md) too, so what follows also needs the loss of the shard's copies.

**Open.** A recovery from another data directory that reaches no satellite of the previous one cannot know of it, and skips the same numbers. No fix exists. Every input of that recovery is the same as if the previous one had never run,
so it must act as a first recovery, after which a conversation continues at 1,000,000,001 as promised. Giving up that promise does not suffice: the ids have room for 250 ranges, so among any 251 times or random values two select the same.
`recovery_that_reaches_no_satellite_of_the_previous_recovery_counts_both` is expected to fail. The terms of 0.4.0's recoveries hold no count.
Ranges that belong to the arbiters were [tried, and lost writes](../impossibility-arguments.md#what-building-them-showed).
