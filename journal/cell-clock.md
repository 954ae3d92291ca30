# The cell's clock

## The problem

Two reproduced faults had one cause. A holder whose wall clock stepped by +2 and +4 days forgot an idempotency key that
was 9 s old, so a late unblock undid a block. One wrong password during a step of +1 hour gave the right one 429 for 58
minutes. I listed every reading of the wall clock in the state machine, the service, the core and replication:

| Use | Effect of a step | Now |
|---|---|---|
| An account's recent keys | Forward: forgotten early. Then back: never pruned. | Cell clock |
| Failed logins and password changes | Forward: ten new guesses. Then back: locked out. | Cell clock |
| Refused writes | Forward: a late copy of a refused follow took effect. | Cell clock |
| An inbox's change log | Expired by the clock of the *sender's* cell (by reading). | Cell clock |
| Age of an outbox backlog | A false alert, or none (by reading). | Cell clock |
| Archiving age | One record from +2 days held back its stream for 2 days. | A record is old at a distance in either direction. |
| Archive version | After a step and a forced recovery, the new batch had a lower version than a lost one. By reading, the holders then acknowledge it without storing it: **lost data**. Its test failed before the fix. | The recovery count is above the time. |
| End of a drain, in the placement | The lease stayed for hours. | Monotonic time |
| Replication's tombstones, volatile limiters | None: monotonic already. | |
| UUIDv7 watermarks | None on answers: they compare keys with keys. A key from the future costs its sender an archive lookup for each write to that stream until then. | Unchanged |
| Phases of the outbox and archiver ticks; `created_at` | A shifted phase; a wrong displayed time. | Unchanged |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Clamp each stored time to the current reading | Ends the lockout, but a forward step still expires keys and grants guesses. |
| Read the wall clock once at start-up, then add monotonic time | A restart during a step keeps the error for the life of the process, and the holder changes every lease. |
| Bridge each handoff with the wall clocks' difference, capped at a tenure | Every handoff to a fast clock would add up to 80 s, which is 8 guesses. |
| Followers continue the clock from when they applied its last command | Loses no time in a failover, but needs effects on every follower. |
| A replicated counter of the holders' monotonic time | Chosen. It cannot gain. It loses 0.3 s for each handoff and up to 80 s for each failover, which only postpones expiry. |

It costs one background command for each lease, and one more for each minute of a long lease. A send reads one integer.

## Replay

Old commands carry wall readings, and replicas replay them from different checkpoints. A second variant of each of
some fifteen commands would have done. Instead the first `AdvanceClock` is the boundary: before it a command's own
reading counts, and after it the clock. That command also converts the stored readings, and hides suspended accounts.
My first idea was to convert lazily (`period_start.min(now)`), which would have changed the meaning of old commands
whose time went backward.

## What the coarse clock broke

Two existing tests failed, and both were right.

- A refusal had to be gone after 601 s, but the committed time lags by up to 80 s. Its retention is now 500 s. Account
  keys need the opposite, and got 25 hours.
- A backlog had to be older than 20 s after a failover, which had lost that time. A deferral now commits the clock.

## The simulator

I expected steps of up to a week to pass at once, since placement is only a goal. Of seeds 1-1,500, five failed. A lease
that began during a forward step stored a wall-clock end of its drain, and the planner slept until that time instead of
the end of the tenure. Steps of two tenures had hidden this. With that fixed, all 1,500 passed, and then seeds 0-2,999.
