# Isolating accounts on a shared connection

## Problem

A terminal carries all its users on one connection, and every bound on it was a count. A review of 0.3.0 found that one
account's 16 unread event streams held 2.2 GiB of a terminal, and that 64 concurrent reads of 200 messages of 16 KiB
(205 MB) overflowed the satellite's 32 MiB output queue, which closed the connection for everyone. The limit of 1,024
streams had no effect: it was checked after the stream's first frame, and the client retries an open stream for ever.

The difficulty is that a token does not show its account, and an account has up to 128 sessions. Only a satellite can
count by account without a round trip.

## Options

None of the rejected ones was built. The reasons are arithmetic.

| Option | Why not |
|---|---|
| Reserve the worst case of each read in the client, by session | 128 sessions times 3.2 MB still overflows. One pool for all sessions admits 75 default feed loads at a time. |
| Cut pages at a byte limit | 600 concurrent pages of 64 KiB overflow as well, and `limit=200` would stop returning 200 items. |
| A byte rate for each account | It caps a fast reader for no reason, needs a guess of the link's speed, and bounds nothing when the link is slower. |
| A window that the application frees by reading | One phone in a tunnel would stall its account's other devices, and a handoff resets the count. |
| **A window that the terminal frees on receipt, and separate bounds on the terminal's memory** | Chosen |

## Design

- **Satellite.** A read reserves `limit` times 16 KiB of its account's 16 MiB before it runs. Sent bytes count until the
  terminal acknowledges them, once for each 256 KiB. The first 1 MiB of a connection is counted for no account, and a
  cached feed page under 8 KiB not at all, so the hot path gains one size computation.
- **Streams.** Unread events need no buffer, since a cursor fetches them again. The client discards a batch when 64 KiB
  wait, and unsubscribes. Batches end at 32 KiB, or a paused reader would waste 3.2 MB for each one that it keeps. The
  batch's length follows the size of the last one, or each 32 KiB would fetch 200 records.
- **Stream limit.** The holder checks it in the first poll. Paused streams are unknown to satellites, so the first frame
  names the account, and the client counts too.
- **Unread replies.** The terminal finds a token's account with a profile read, but only once a shared 32 MiB is full.
- **Large requests** were a relative: 32 MiB of them close the connection from the client's side. They now wait.

## Results

The tests of `isolation.rs`, with the release build of 0.3.0 and a debug build of this change. One run each, on a busy machine.

| Case | 0.3.0 | Now |
|---|--:|--:|
| Growth of the terminal's peak memory, 16 unread streams over 800 messages of 16 KiB | 187 MiB | under 1 MiB |
| 64 concurrent reads of 3.2 MB: connections lost; reads answered, the rest with 429 | 1; 64 | 0; 33 |
| The 1,025th stream | 200 | 429 |
| A sign-up beside 656 idle connections, with 640 descriptors | no answer in 60 s | succeeds, also after four handoffs |

## A wrong guess

I first took a batch for full when it had as many events as its length. An event that waits for an unreachable cell uses
a position but yields nothing, so such a stream stayed at 15 events for each round trip. An existing test caught it, with
720 of 1,023 events. The holder now says whether the batch is full.

## HTTP connections

hyper has an idle timeout for HTTP/1 only, and `axum-server` offers no hook for one, so the terminal has its own accept
loop. A plain limit on connections would let idle ones lock everybody out. At the limit, a new connection therefore
replaces the longest idle one.

## The first event id

The SSE standard lets `id` stand alone, with no event. The npm package `eventsource` 4.1.1 ignores such a block, by reading
its source, so the stream starts with a `ready` event that has data. A stream with a cursor needs none, and is unchanged.

## Cost in the terminal

The accept loop, CORS and the count of unread replies add work to every request, and `axum-server`'s wrappers are gone.
Callgrind counted the terminal's instructions for an empty feed load, in release builds, with 8 connections and three runs
of 2,000 requests: 76,451-76,538 in 0.3.0, and 76,512-76,847 afterwards. The second build also had that day's other changes
to the client. The satellite's side was not measured.
