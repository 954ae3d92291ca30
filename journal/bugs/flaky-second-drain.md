# A test of a second drain failed once, and Schemathesis once met a 503 (K42)

**Found by** CI, and by a run of `tests/openapi/run`.

**The drain.** The earlier fix (a0b2b69) assumed that a new holder did not yet suspect a draining voter. The failure needs a lease to move
between two polls, and was not reproduced on real processes. `draining_voter_does_not_count_before_its_holder_suspects_it` builds that
state directly, and fails if a drain relies on suspicion. The failing test no longer depends on any holder's view: on three hosts a second
drain does not start, because the first host's satellites report that they are draining
([voters-on-one-host.md](voters-on-one-host.md)).

**The 503.** It is the run in [client-failover.md](../client-failover.md#unexplained), at a load average of 585. A write that is not
confirmed within 1.8 s gets `outcome_unknown`, as documented, and an overloaded machine suffices for that.

A run in which all satellites got SIGSTOP for 3 s of every 5 s, eight times, had the same symptom: `outcome_unknown` from two write routes, and no other failure.
Four runs without that passed all 17,522 cases. A retry signal is the promised answer to such a stall, so there is no expected failure. That does not prove
that the first run had no other cause.
