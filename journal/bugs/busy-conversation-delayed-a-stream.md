# One busy far conversation delayed a whole event stream

audit-1. Found by a model tester on real processes, with no fault.

**Symptom.** Four accounts in Dhaka sent 100 texts of 16 KiB a second to a group. A member in Lima received 41 events a second, and its neighbour's direct messages came 28 s late.

**Causes.** A stream fetched 32 KiB in each round trip, and a reader away from home polled for as much. It also delivered in the order of the change log. A group's rate limits
permit 800 MB a second, so no rate would be enough: a backlog must also let other conversations pass.

## The rate

| Option | Verdict |
|---|---|
| Attach more records to a notice | By reasoning: it moves the limit, slows notices on a throttled link, and helps neither a resumption nor a reader away from home. |
| Read ahead into the holder's record cache | By reasoning: any deletion voids the copies, and the reader's poll stays at 32 KiB. |
| A batch of what its slowest step carries in 1 s, up to 4 MiB, sent in frames of 32 KiB | Chosen. It covers both calls, and shrinks on a slow link before they time out. |

What failed on the way, in simulated time with round trips of 300 ms:

| Attempt | Result | Change |
|---|---|---|
| One target of 0.8 s for the poll, the fetch and the sending together | A reader away from home grew its batch by a third each time, and was 6.4 s late at 1 MB/s. | 1 s, without the sending: 3.6 s. Each step timed alone: 2.4 s. |
| The batch's length follows the size of the last batch's events | After small events, the far cell read 460 large records from the archive and timed out, for ever. | It reads a sample first, and a late batch without events shortens the next. |
| Passes and old changes are read for each batch, as before | I had assumed that they stay in the cell for minutes. They left it within 7 s, and added 0.9 s to each batch, which then shrank to 32 KiB. | The holder caches both. |

## Turns

An event's id has 64 bits, and must describe exactly what is undelivered.

| Option | Verdict, by reasoning |
|---|---|
| Defer the busy cell, like an unreachable one | The quiet conversations of that cell would wait, and so would all local ones behind a local backlog. |
| A second position in the id | It serves one busy conversation. |
| Count each conversation's bytes in the stream's task | A slow reader subscribes again after each frame, and loses the count. |
| Defer every conversation with a long backlog until the others are done | Steady other traffic starves it, and a short burst waits behind the longest backlog. |
| Rounds, described by [stored passes](stream-waited-for-unreachable-cells.md) | Chosen. The conversations that filled a batch yield up to the present end of the log. |

A round costs two commits, and occurs only while over 256 KiB wait and another conversation has an event. A saturated stream stored 1 to 1.5 passes a second, so their 524,287 numbers
would have lasted four days. Distances in an id descend, and the ascending combinations now hold 268 million numbers. Ids and stored passes of 0.5.0 keep their meaning.

## Measurements

The tester's script and variants of it, one run each, with a debug build on 32 cores at a load average of 50 to 70. The first row is the release build of 0.5.0.

| Texts of 16 KiB a second | Reader | Events a second | Longest delay | Of a direct message |
|--:|---|--:|--:|--:|
| 100, before | At home | 41 | Over 28 s | Over 10 s for 23 of 30 |
| 100 | At home | 100 | 0.3 s | At most that |
| 200 | In Dhaka | 197 | 0.8 s | 0.4 s |
| 300 | At home | 285 | 1.1 s | 1.0 s |
| 500 | At home | 268 | Over 15 s | 1.7 s |
| 100 | Reads 1 MB/s | 56 | Over 15 s | 1.9 s |
| 100 | Reads 0.2 MB/s | 12 | Over 30 s | 7.2 s |

The larger batches alone explain the rows that keep up. The last three need the turns.

That limit of 4.5 MB/s ended with [flow control for each stream](../stream-flow-control.md).

No design keeps up with all that the rate limits permit, because a group's 800 MB a second exceed the links. `stream_keeps_up_with_20_000_far_events_a_second` is expected to fail.

**Tests.** `messaging/tests/busy_streams.rs`, and random sequences of passes in `stream_passes.rs` of `zimra-social`.
Without turns, the quiet conversations of its overload test wait 19.7 s, and with them at most 5.4 s. Without larger batches, its test of the rate fails too.
