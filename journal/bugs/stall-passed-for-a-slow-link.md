# A stall passed for a slow link

**Found by** [runs on many machines](../where-the-time-goes.md), which had 272 reports without a fault. A model reviewer named the cause.

**Symptom.** A worker gave up all its leases and clients for 9 s, although its link was fast.

**Cause.** A burst was timed from its probe, so every delay on the way counted: the links' thread, and time that a hypervisor stole. The guard saw only the worker's own late turns.

**Fix.** A ping precedes the probe, and the burst is timed from its pong. A stall delays both, and only a slow link separates them. If the pong is 440 ms overdue while other frames arrive,
the link has a queue, and the time starts there. A worker that has lost 50 ms of its last sample to steal ignores a report. Release 0.6.0 answers both messages, so this needs no gate.

Two changes were needed with it:
- A frame of 64 KiB left before the smaller frames of higher priorities, so a burst passed its pong. A burst now leaves in its priority's order. Ordering all frames so
  lowered the goodput of nine full links from 70-87% to 59-85%, and was dropped.
- A holder's burst was half as large as its reference's. Timed from its pong it would have no margin on a full link, so both are now equal. A shared queue delays only the reference's.

**Tests.** `successor_whose_frames_are_late_is_not_taken_for_one_with_a_slow_link` fails without the fix. `client_follows_the_lease_past_a_throttled_successor` failed without the
first change. `worker_whose_time_is_stolen_ignores_a_report_of_a_slow_link` fails without the guard.

**Cost.** On a link with a long queue, each of a check's two rounds takes up to 200 ms longer. It was not measured on many machines.
