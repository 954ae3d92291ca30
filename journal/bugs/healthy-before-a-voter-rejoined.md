# `status` was healthy before a restarted voter had rejoined

core9-1. A model tester of the core saw it once, and another made it repeatable.

**Symptom.** A host restarted on an empty disk, and `status --wait-healthy` passed within 1 s. The next disk loss then left a cell with one copy, so it needed `zimra recover`.

**Cause.** `status` took the voters from the holder's report, and a holder lists a voter as unreachable only on evidence against it. It has none for up to 0.7 s after
that satellite's restart, and a newly elected holder has none until the first answer. A recovery election also makes a replica a voter that still waits for its checkpoint.
Separately, three reachable voters sufficed during a change of voters, although one set of the four then lacks a copy.
And a holder stopped listing a restarted voter one commit before a failover was possible again.

**Fix.** A voter counts only if its own satellite reports a replica whose own log names it as a voter. A restarted replica has a new id, so it can report that only once it has
the log up to its promotion. Every voter must count. Reports are not simultaneous, so a group that fails this is asked about twice more, like one without a holder.
A holder lists a restarted voter until its replacement is committed.

**Tests.** `restarted_voter_is_no_copy_although_its_holder_has_not_noticed`, `holder_lists_a_restarted_voter_until_a_failover_is_possible` and
`fourth_voter_of_a_change_does_not_make_up_for_an_unreachable_one` fail without the fix. With `SYNC_DELAY_MS=200`, the tester's script stopped a cell in its 11th round without the fix.

**Cost.** `status` takes up to 100 ms longer while a group changes its voters. A replica's report has one more field.
