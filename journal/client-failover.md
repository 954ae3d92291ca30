# How a client leaves a failed satellite

## The problem

A client is connected to the scheduled owner of its cell, so an owner's failure takes away both the
lease holder and the client's way in. The replicas elect a new holder in about 0.8 s, and a write
may stall for 1.5 s. A killed process resets its sockets, which is easy. A paused one sends nothing.
One that is cut off from the others still answers pings, and answers a request only with a 503 after
its own 1.9 s timeout. Any visible satellite forwards any request, and all requests are idempotent,
so the only question is when to try another one.

## Options

1. **React only to closed sockets, ping timeouts and 503s.** Measured below as "no hedge".
2. **Hedge every late request.** Not built. A slow satellite makes every request late, so this
   doubles the load exactly when that hurts, and each copy is forwarded to the same holder anyway.
3. **Hedge as a test of the satellite** (chosen). A late request is hedged only if its satellite has
   completed nothing for 250 ms, and at most 4 requests are hedged at a time. If the hedge wins, the
   satellite is suspected and all requests and streams move.

Setup: the `dev` profile (debug build) with `--time-scale 0.001`, and 8 faults of each kind aimed at
the current holder, 5 s long and 11 s apart. The three variants differed only in `HEDGE_DELAY` and
ran at the same time against the same faults. Each had one busy client (a send every 30 ms) and 20
quiet ones (every 2 s). The 32-core machine was shared; its load average fell from 400 to 120 during
the run. The table has the slowest send over all 8 faults, in ms. No send failed.

| Variant | Kill: busy, quiet | Pause: busy, quiet | Cutoff: busy, quiet |
|---|---|---|---|
| No hedge | 881, 885 | 3,607, 3,720 | 2,729, 2,750 |
| Hedge at 250 ms | 909, 887 | 903, 897 | 875, 885 |
| Hedge at 500 ms (chosen) | 908, 888 | 909, 917 | 893, 891 |

With either delay the election is the whole stall. 250 ms gains nothing, and would hedge healthy far
sends, whose round trip is up to 300 ms. The medians are left out because they flatter "no hedge":
every second fault cost it only 0.8-0.9 s, apparently because the holder was then not the satellite
that the clients were connected to.

Five more faults hit the successor 100 ms before a handoff (three pauses, a cutoff and a kill, at
normal `dev` speed). The slowest send took 955 ms.

For amplification, the simulated test `slow_satellite_is_hedged_only_until_it_answers` makes every
reply take 1.2 s: 1,000 writes cause 4 hedges and no move. A client with one request at a time
cannot tell slow from failed, and does hedge each one that passes 500 ms.

## What failed

- **The first real run missed the target, although every simulated test passed.** Quiet clients
  stalled for up to 1,651 ms on a pause and 1,707 ms on a cutoff; busy ones were fine. I first
  suspected the satellites' forwarding. But the stall was 1.55 s even for sends made long after the
  election, which is the time of the *second* hedge. The driver created the first hedge's connection
  in a timer and did not poll it until something else woke the task. Busy clients hid that, and the
  tests drive the dispatcher without the driver. It also defeated connecting ahead of a handoff.
  At 250 ms the bug was invisible, so tuning the constant would have looked like a fix.
- **Quiet clients did not return to a recovered owner.** One request opened the probe's connection
  and the next was to send the probe, but the unused connection closed in between. The probe is now
  sent when its connection is established.
- **My first design counted `overloaded` as proof of health.** I dropped that before building it: a
  busy satellite that is cut off fills its queues and says the same. An overloaded request now stays
  on its satellite for its first 500 ms, and afterwards only if that satellite completes other work.
- **A refusal of the last attempt is not a refusal of the write.** The first version passed on a 403
  or 404 even when an earlier attempt was unanswered. The history checker's rule, that a refused
  write is never stored, showed that to be untrue. The client now counts transmissions against
  refusals, and says `outcome_unknown` unless they match.

Returning to the schedule uses a real read that nobody waits for. A ping cannot detect a cutoff, and
returning on a timer would cost the application another 500 ms each time it was too early.

## Event streams

In the same run, a client that only listened got every message once and in order. When its own
satellite was paused, delivery stalled for up to 3.7 s (a ping after 2 s, and a 1.5 s timeout); when
it was cut off, 4.1 s (the satellite closes the stream after its poll times out). Otherwise the
stall was about 1.2 s. Faster pings would be paid for by every idle connection, so they stay. A
client that sends no request sends no probe, so it returns to the schedule at the next tenure.

## Cost

One task and one timer per client; a request that is answered promptly does not touch that timer.
Release build, one thread, empty feed refreshes over TLS with ground delay emulated, on the same
loaded machine. The figures include the kernel and the test program's own timers.

| Clients | Requests per second | CPU per request |
|---|---|---|
| 1 | 13,600 | 10.8 us |
| 3,000 (two runs) | 7,800 and 8,000 | 54 and 56 us |

An idle client costs about 39 KB and 6-7 us of CPU a second. With 3,000 clients nothing is batched,
and the profile is flat: the kernel 36%, Tokio 32%, this crate 11%, rustls 6%. That looks like cache
misses on cold connections, which I did not confirm. By extrapolation, 250,000 requests a second
over that many thin connections need about 14 cores. Not tried: more sessions per connection, and
doing the transport's writes and emulated delays in the client's own task.

## Unexplained

One Schemathesis run got `outcome_unknown` from five write routes while the machine's load average
rose to 585. The same seed passed all 2,727 cases later, on a less loaded machine and with the driver
bug above fixed. I did not establish which of the two was the cause.
