# A write waited 3.5 s for a silent satellite

A part of K32. A model fixer found it by reading the client, after a [run with a lost host](../host-failover.md) in which one gateway had no answer for up to 3.5 s.

**Cause.** A client hedges at most 4 requests, and moves the others only when a hedge succeeds. None does while the new holder refuses them, or while the cell
that they need is unavailable. Every other write then stays on the silent satellite until its ping times out, 3.5 s after the last frame.

**Fix.** The limit does not apply to a write that has had no answer for 1.2 s, which leaves time for its probe and its hedge.
Counting a hedge's refusal against the first satellite would not be enough: a hedge that times out is answered too late for the others.

**Evidence.** Two `dev` clusters ran side by side with up to 1,000 sessions a terminal, and I paused two voters of one cell for 25 s. Without the fix, 38 writes had no answer
for 2 s, and a trace showed that each waited for the ping's timeout. With it, none did. That is a double fault: ten single faults of local hosts did not trigger it.

**Test.** `satellite_answers_every_write_within_two_seconds_although_no_hedge_succeeds`.

**Cost.** A satellite that completes nothing and answers no probe causes up to two further copies of each write that it has held for 1.4 s.
