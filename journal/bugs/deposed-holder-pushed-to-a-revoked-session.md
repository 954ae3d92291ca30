# A deposed holder pushed to a revoked session

## Problem

Commit `54ee813b` let a holder read its cell after its read lease had lapsed, because every read was thought to have a ticket. Two readers had none:
the task that builds a push, and an event stream on its cell's holder after its first frame.

On real processes, a holder was paused for 4 s just after a message, and the recipient's session was revoked through the next holder.
The resumed holder pushed to that session 1.9 s after the revocation, in six of six trials. In the simulator, a stream that had waited for credit sent events to a revoked token.

## Options

| Option | Result |
|---|---|
| Require the read lease again for tasks without a ticket | Not built. It depends on a clock, and a handler that waits for such a task would restart in every turn until the lease returns. |
| Confirm every batch of a stream | Not built. It adds a round trip to each live event, although the event's commit has just confirmed the lease. |
| Confirm before a push, and before a batch of a stream that is behind or has waited for its client | Chosen. It needs no clock. |

The cost is one shared round trip to the nearest voter for each push and each such batch, which a stream on another satellite already paid. It was not measured.
