# Far requests timed out at a planned handoff

reads8-3, found by a model tester of the read path, and simulator seeds 22708 and 29287 of 3f8e672. It was a regression since 0.4.0.

**Symptom.** No fault. With routes of 110-150 ms (`dev` with `hop_delay_ms = 33`), Lagos accounts renamed Suva groups through a Suva terminal. 7 of 480 renames got `outcome_unknown`, all at a handoff.
In the seeds, a handle lookup and the creation of a conversation timed out.

**Cause.** The read confirmation of b621185 added a round trip to a voter to each step of a request, which took the median rename from 1.04 s to 1.28 s. That left no time for a restart,
and a request restarted on the next holder if its ticket was unconfirmed at the transfer, or if it read its own cell directly after a far call.

| Change, in order | Failed renames in the test, one run each |
|---|---|
| A transfer carries a last confirmation request, which confirms all tickets of its lease. A call to the own cell shares the request's ticket. [A write's own confirmation](stale-holder-passed-a-write-on.md), added with these, used up the gain. | 12 of 480 |
| A page carries the names of the members in its own cell, which saves a far round trip. | 13 of 600 |
| A rename resolves the caller's own sends before its change instead of after it, and commits one view instead of two. The last calls to the own cell overlap. | 0 |

A profile read now also ends with a call that follows the lease. My first guess, that the tickets explained the restarts, was wrong; a trace in the simulator showed the direct read.

**Tests.** `transfer_confirms_the_tickets_of_its_lease`, `far_conversation_and_its_members_take_one_round_trip` and `handoff_does_not_repeat_the_read_of_a_far_profile` fail without the fix.
So does `cargo test -p zimra --test cluster far_rename -- --ignored`, which takes a minute and depends on timing.

**Cost.** Two small messages in each transfer. The bound stays [statistical](../far-requests.md): the creation of a conversation still restarts if the lease moves during its commit.
