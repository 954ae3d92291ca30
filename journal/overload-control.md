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

## What remains

- Goodput past saturation is lower than the best rate without refusals: 35,000-58,000 against 65,000 in
  the fastest runs. I assume that reading and refusing the excess costs the difference. Clients could
  refuse part of it locally.
- A handoff during an overload reaches the forwarding limit, and a few thousand reads fail.
- The worker's cost is spread thinly: 28-39% in the kernel, and no function above 11%.
- When the generators saturate the machine too, writes go unanswered for over 2 s. That happened on a
  slower virtual machine, and in the reconnect of `overload.toml`, which needs a quiet 32-core run.
