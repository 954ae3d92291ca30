# Late and lost deliveries

## The problem

Long after an overload, the checker reported a feed that lacked a post 113 s after it was due. Nothing showed whether the post
was lost.

## The checker's mistake

A page of 20 was taken to cover every post sent after the earliest *deadline* among its posts. That holds only if none of them
was late. The checker knew this for posts that it had seen, but not for one that it never saw. Two posts reproduce the report:
one arrives in time, an older one arrives late above it, and the old checker says "lacks post #1, 110 s after it was due".
I did not have the run's history, so this shows a sufficient cause and not that run's cause.

## Deciding it

| Option | Verdict |
|---|---|
| Read every whole feed at the end | By reasoning: up to 200 posts an account, mostly from the archive. A full feed still says nothing about older posts. |
| Wait a fixed time first | By reasoning: a backlog can outlast any fixed time. |
| Wait until no outbox has a backlog, then read each feed from its session's first `since_cursor` | Chosen. It returns only the run's posts, and certainly covers all that were sent after that load. |

A page also covers an author's posts after one that it holds, because they arrive in order. For messages, the last read is the
conversation list: a row and the event log change in one command, so a row that has the message proves that a resumed stream
would get it. The simulator's defect of dropped outbox entries is now caught as a loss.

## Looking for a real loss

I read the path from a post to a feed: settlement, the backlog, follower counts, and expansions. I found no loss. A directed test
drops 30% of the frames for two minutes, with 2 s of jitter and 69 lease moves, and all 160 posts reach all 303 feeds, for 4 seeds.

Reading did show ways to be very late. A destination's backlog is retried in key order, and one failure resets its window to 16.
Expansions start in key order too, and one refused proposal restarts all that are running.
