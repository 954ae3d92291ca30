# The outbox

## Problem

The design estimate for the peak is 1.2 million post notices and 500,000 message notices a second, between
16,000 cells on about 150 satellites. The test machine does 35,000 syncs a second in total. One commit per
notice is out by two orders of magnitude, and so is one commit per acknowledgement at the source. Delivery
must also survive a handoff of either side, and one unreachable cell must delay no other.

## What the source cell stores

The first two options were reasoned about, not built.

| Option | Why not, or why |
|---|---|
| A queue for each destination | A post with followers in 300 cells writes 300 entries on three replicas, and 300 acknowledgements. |
| A map from topic to the version delivered everywhere | O(1) per write, but a settlement names every topic. One dead cell keeps every topic open, and each new holder resends them to all destinations unless the missing cells are stored too. |
| **One queue of (topic, version), plus a backlog keyed by (destination, topic)** | A write appends one entry. A settlement is one number. Only a failed delivery costs state for its destination, and repeats of a topic merge, so a backlog is bounded by the number of topics. |

Notices are built from current state when they are sent, so the outbox holds no bodies. Rounds do not wait
for one another, which gives up FIFO order: notices must commute. The messaging module was first drafted
for FIFO delivery and had to be told otherwise. FIFO would have meant one round trip per batch for each
pair of cells, or sequence state for each pair.

## Batching

Counts from the in-memory test cluster on virtual time, so they are exact and repeatable: 300 cells on 31
satellites with 4 workers, one account per cell that follows about 25 others, and 10,000 posts in 10 s.
Each row adds one change to the row above.

| Ticks of 400 ms | Notices | Calls between satellites | Commands in destinations | Distinct (cell, instant) commits |
|---|---|---|---|---|
| None | 241,403 | 172,930 | 241,403 | 240,927 |
| On the sender | 137,434 | 65,152 | 129,471 | 17,898 |
| And on the receiving worker | 137,434 | 65,152 | 31,055 | 7,976 |
| And on the cell's worker, 10 ms later | 137,434 | 65,152 | 7,932 | 7,932 |

A sender's tick alone leaves nearly one command per notice, because a cell hears from a hundred senders. Its
last column is flattered here: every link of the test cluster has the same delay, so batches arrive at the
same instant, which real routes and clock offsets prevent. The drop in notices comes from authors who post
three times a second, and real traffic will not show it.

The ticks add up to 610 ms of feed lag by construction, or 1 s if a batch misses the receiver's tick. A worker
that was idle for one interval does not wait, so a quiet cluster delivers at once and runs no timer. Messages
use a 20 ms tick on the sender and none on the receiver.

The fixed cost that remains is calls: 600 workers to 150 satellites, 2.5 times a second, is at most 225,000
a second at peak (an estimate). Gathering a satellite's workers before sending would cut that to a quarter.

## Settling

In a lightly loaded cell, settling after each delivery would add one replicated commit to each message's two.
So a settlement is proposed in the same turn as another command, at most twice a second. In the last run
above, all 4,249 settlements shared their instant with another proposal. A settlement goes alone only for a
failure, after 1,024 entries, or once before a handoff. What is unsettled at a lease change is sent again.

## Checks

A seeded test posts under 30% loss, 30% duplication, reordering and unannounced lease moves. It fails if
settlement ignores unfinished rounds, and if failures are not deferred; I tried both. A dead satellite can fail
more deliveries than fit in one frame, so they are split over several commands, and the position advances
only with the last.

## Later changes

The second tick of the receiver, the retry windows and settling within other proposals are gone; see [tuning-constants.md](tuning-constants.md).

Post notices had bulk priority, so on a full link they starved behind every log entry, and shared what was left with checkpoints. I considered
putting the standby's entries at bulk priority, but they would then queue for up to 2 s behind checkpoints, and the standby would be useless when a commit needs it.
Notices, and the entries of a standby or a learner, are now all interactive, and so share one queue. The next owner always gets control priority, because a transfer must not
overtake its entries. Deferred acknowledgements had a relative of the fault: they joined the next frame of any priority, a checkpoint's included.
