# A stopped clock serves stale reads (K13)

**Open.** Found by a model reviewer, by reading. `holder_whose_clock_stopped_during_a_pause_serves_no_stale_read` is expected to fail.

**Symptom.** A virtual machine is frozen with its clocks, and another satellite takes over. After it resumes, the old holder serves reads for the rest of its lease: 0.5 s, or 1.1 s under load.
That was 1.4 s before late-failover-under-load.md. A suspended machine or paused process is safe, because `CLOCK_BOOTTIME` keeps running.

**No lease can fix it.** The holder's memory and clocks are equal before and after the freeze, and frames that were in flight arrive after it. So whatever it would have answered
locally just before the freeze, it answers just after. The test makes exactly that call twice. Only a round trip that starts after the request's arrival tells the two apart.

**Not tried.** Such a round trip to a voter for every read and every call between cells. It would remove local reads, on which the capacity and latency figures rest, for a fault that the guarantees exclude by name.

K13 also says that a send's intent has no margin at the permitted clock rates. The constant assertion in `messaging/intents.rs` holds with equality, and the
rates differ by less than a quarter, so that part is no bug.
