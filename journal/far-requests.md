# Requests that need several long routes

## Problem

Nine of the 15 seeds that failed in 100,000 were timeouts with no fault, or long after one. All used the full
constellation, where a simulated round trip takes up to 390 ms, and a request has 1.8 s. A reply list goes from
the access satellite to the home cell, the parent's cell, its archive, the repliers' cells and their archives.

A failure in 10,000 seeds is too rare to steer by. So I printed every request that had to succeed and took over
1.1 s, and traced each handler's start and duration. The count of such seeds fell by a factor of about 3.5 for
each 200 ms, which gives the distance to the limit long before a seed fails.

## Causes

| Cause | Cost | Change |
|---|---|---|
| A handler read its own cell after a far call. After a handoff that gave `NotHolder`, and the next holder began again. | All round trips so far | Those steps are calls to the own cell, which follow the lease. |
| The nearest archive holder was down. | Its round trip and 100 ms, for each read | The second is asked early enough to reply within 400 ms. |
| An erasure was trimmed during a read, so the read was repeated. | One round trip | The reply has the holder's version, which usually includes the erasure. |
| A key lookup returned only a sequence number. | One round trip | It returns the record. |
| A reply read its parent, and then looked up its key. | One round trip | They overlap. |
| The scheduled owner was down, and each new caller tried it first. | Up to 540 ms at each cell | A call to a far satellite that has been silent for 1.5 s is copied to a second voter. |
| A refused write waited until all its attempts were refused. | One or two round trips | Refusals that the stream stores, and key conflicts, are final at once. |
| A long poll on a dead satellite, or across a handoff, waited twice and closed its stream. | | Only the timeout of a poll that does not wait closes it. |

## Measured

Seeds 0-29,999, restricted to the full constellation with at most one fault at a time. The table counts seeds
with a slower request, once during a fault and once outside. Other changes landed between the rows, and the
changes within a row were not measured apart.

| Build | Over 1.1 s | 1.3 s | 1.5 s | Seeds failed by a timeout |
|---|--:|--:|--:|--:|
| 0.1.0 | 175 | 53 | 16 | 6 |
| Reads follow the lease; earlier archive hedge; polls; key conflicts | 128 | 34 | 11 | 3 |
| And versions, records, overlapping reads and copies | 41 | 6 | 0 | 0 |

My first guess was that restarts explained everything. The second row shows that they explained the reads,
while all three remaining failures were replies, which had hardly appeared among the failing seeds.

## Rejected

| Option | Why |
|---|---|
| Simulate real route delays instead of their upper bound, or give reads a longer timeout | Either weakens the check. |
| Postpone a transfer until no far request is running | A busy cell has no such moment. With an age limit, the loss is that age plus the call in progress. |
| Forward the completed calls' replies with an interrupted request | Handlers rely on a call starting after their own read, so an older reply can go backward. |
| Copy every far call | It doubles the frames between satellites, which are the scarce resource. Busy peers are never silent. |

## What remains

The bound is statistical. A forwarded write has no copy, because its refusal must count every attempt. In about
57,000 further seeds, none failed, and the slowest such request took 1,612 ms. By estimate, the earlier archive
hedge sends about a tenth of the reads to two holders; that was not measured.
