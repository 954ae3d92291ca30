# A stopped clock served stale reads (K13)

**Found by** a model reviewer, by reading.

**Symptom.** A virtual machine is frozen with its clocks, and another satellite takes over. After it resumed, the old holder served reads for the rest of its lease: 0.5 s, or 1.1 s under load.
It could also acknowledge a send to another cell whose intent the next holder had already closed. That intent had no margin at the permitted clock rates either.

**No lease can fix it.** The holder's memory and clocks are equal before and after the freeze. Leases already use `CLOCK_BOOTTIME`, and the wall clock is corrected only after the machine has resumed.
Only a round trip that starts after the request's arrival tells the two apart.

**Fix.** Every call on a holder takes a ticket, and its answer waits until the ticket is confirmed (`zimra-replication/src/confirmation.rs`). A later commit confirms it, so local writes cost nothing more.
Otherwise the holder asks its nearest voter, at most every 5 ms for all of its groups. A client's read runs meanwhile, and a cached feed load waits in a queue, without a task.
A send to another cell confirms its lease again after the message is stored, so its intent's two timeouts are measured on one clock. The read lease still decides when a holder stops serving.

**A mistake on the way.** The first version answered cached feed loads before they reached that queue. The new simulator test found it.

**Tests.** `holder_whose_clock_stopped_breaks_no_promise` pauses owners together with their clocks. Without the confirmation its seed 2 has a stale read, which `reading_without_confirmation_is_caught` keeps checking.
`holder_whose_clock_stopped_during_a_pause_serves_no_stale_read` now asks for the ticket's result, because the lease alone still looks valid.
`send_whose_intent_the_next_holder_has_closed_commits_the_row_before_its_acknowledgement` fails without the second confirmation. No real virtual machine was suspended.

**Cost.** Each read, each reading call between cells and each send to another cell takes a round trip to a voter longer, and up to 5 ms more.
Of seeds 0-7 of `satellite-overload`, `host-overload` and `owner-power-loss`, 7 of 24 miss a check of their scenario, against 3 before. Five of those have 81-85% goodput,
one has a needless election, and one has 23 failed writes. All keep P1-P5. The cost on real processes was not measured. A lightly loaded worker shares few round trips, so it should be highest there.

At first only the answer waited, which left [a gap for writes to other cells](stale-holder-passed-a-write-on.md).
