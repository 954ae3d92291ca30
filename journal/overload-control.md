# Overload control

The first version refused requests when a backlog estimate passed 150 ms, and had never been saturated.
`overload.toml` spread its city over 19 cells, and so over many threads; I made the city one cell, and
added `goodput.toml`, which raises one worker's load in steps. Goodput is successes within 2 s.

Reading the code found four holes. The estimate restarted at each read, so a long queue on one
connection was invisible; it now times the bytes that the socket held. Requests forwarded by another
satellite skipped admission. A busy cell delayed its neighbours. Retries had no limit.

## Each part's own gain

One worker, 97,500 requests a second offered, on an 8-core virtual machine, with one part switched off at
a time. Single runs, unless two values are shown.

| Variant | Goodput a second | Neighbouring cell on the same worker |
|---|---|---|
| No refusal by waiting time | 1,850; 3 false failovers; still 0 when measured 3-5 s after the load ended | 49% served; send p99 10.6 s |
| One read queue for all cells | 34,400 | 30% served; 8.3 s |
| No retry budget | No result: in both runs the generators fell 5 s behind | |
| All parts, 96 KiB of client input a turn | 33,000; 14,000 | all served; 138 and 544 ms |
| All parts, 24 KiB a turn | 33,900; 12,100 | all served; 85 and 276 ms |
| 32 KiB, clients stay (below), and others' CPU work | 46,900 | all served; 93 ms |

## What failed

- **Refusing reads before writes** (75 and 200 ms). Messages matter more than refreshes, I thought. But
  writes are most of the cost: the worker served 7,000-9,000 writes a second and no reads, where it had
  served 6,000 writes and 27,000 reads. One limit of 100 ms replaced it. The two limits are in 032f44c.
- **Clients that left an overloaded owner.** The low second values above are runs in which they did:
  about 1,000 new connections, up to 349,000 resent calls, and their event streams turned into remote
  polls, all ending at the same holder. Clients left because a cut-off satellite also said `overloaded`.
  It now says `unavailable`, so `overloaded` proves service and clients stay. I replaced the test of the
  old contract with one of the same bound.
- **My own limit on handler starts was an unbounded queue.** It kept turns short, but a 30,000-session
  city reached 371,000 waiting calls, whose callers had long timed out. The cell went through 44 leases
  and served almost nothing, even at normal load. The queue now holds 8 turns of client requests, or 16
  of other calls. With this and the previous change, the next run of that city, with a quarter of the
  accounts, had no failover at all.
- **Refusing subscriptions.** A handoff reopens every stream, so under overload some waited over 20 s:
  13-18 late deliveries in each of three runs. Without the refusal there were none in three.
- **A retry budget that only successes refill.** Reads had no retries for over a minute after an
  overload, so every brief refusal became an error. It now refills after 3 s without a refusal.

## A city that reconnects

In `overload.toml`, 940 terminals reconnect in one instant with 210,000 requests. I studied it with the
city alone: the `dev` profile, 30,000 sessions of 50,000 accounts, a 4 s outage, and 8 cores of a machine
that others were loading. Each row is one run, and includes other speed work of the same hour.

| Change | Writes unanswered for 2 s | Unknown outcomes | Connections opened | Refusals end after |
|---|--:|--:|--:|--:|
| None | 115,973 | 14,831 | 4,013 | over 12 s |
| Handshakes have their own read budget; a write with no time left is refused; a cheaper generator | 0 | 0 | 1,925 | over 12 s |
| A faster worker; other cities have their own generators | 0 | 0 | 2,776 | 7 s |
| Conversation lists are admitted first; batching ends after 1 s instead of 2 | 0 | 0 | 2,693 | about 6 s |

- **The queue was hidden again.** Handshakes shared the clients' read budget, so terminals waited seconds
  to connect while admitted requests showed no backlog. The clients hedged, which meant more handshakes.
- **Refusing a conversation list only postpones it**, because the application repeats it until its event
  stream can start. I estimate 100 us for each of the 30,000, so 3 s of the worker. That is why the 5 s
  target is still missed.
- **Admitted work can be unbounded too.** With a faster worker, five times the load made feeds 10 s late.
  A cell expanded 32 posts at a time, with two commits each, and every pass waited for its largest post.
- **The generator was being measured.** Starting the burst took it 400 ms, which appeared as a send p99 of
  413-456 ms in other cities. With separate processes that was 44-61 ms. The burst's own lag is now a
  separate metric, because no generator starts 210,000 requests within 10 ms.

## What remains

- Goodput past saturation was lower than the best rate without refusals: 35,000-58,000 against 65,000 in
  the fastest runs of `goodput.toml`. Clients have since begun to batch after refusals; I did not repeat it.
- A backlog of 100-300 ms is now refused only after 500 ms, so that one long turn refuses nothing. Only a
  unit test shows that.
- The whole `overload.toml` needs a quiet 32-core machine. My runs of it on 16 cores beside other jobs
  saturated them. One of those exposed the collapse in [saturated-machines.md](saturated-machines.md).

## The whole scenario on a quiet machine

Shortened runs of the city alone, with 50,000 accounts, had stopped refusing 6-7 s after the reconnect. The first whole run
of `overload.toml` on an idle machine, with 400,000 accounts, stayed slow for about 20 s (docs/performance.md). Admission
did its part: no unknown outcome, bounded memory, and no effect on other cities. But the cell's worker has only 6,600
operations a second to spare, so 150,000 queued writes take 23 s by arithmetic. No admission policy shortens that, unless it
refuses most of those writes for good.

The city also had bursts of latency at its normal load, about 20 s before each handoff and at other times. Staging begins
about then, but I did not confirm it as the cause. The next step is to move the cell's socket reads, or its feed loads, to
further threads; its writes to clients already have one ([busy-worker.md](busy-worker.md)).
