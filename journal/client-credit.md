# The excess of an overload stays in the client

## Problem

In a collapse of version 0.5.0, each second had 132,000 client requests, 158,000 calls, 23,000 forwarded calls and 2,460 new connections, for 15,000 successes.
The client sent every new request whatever the satellite had refused, and had six controllers: a retry budget, batching, a read window, a detector of slow uplinks,
page limits and fixed hedge timers. It also scanned all pending requests every 10 ms while one was late. I suspect that scan of making a generator fall 5 s behind
in `starved_machine.toml`, but took no profile of it.

## Options

| Design | Judgement |
|---|---|
| Refuse locally in proportion to recent refusals | Not built. A terminal has 10-30 requests a second, too few to estimate a ratio, and a silent satellite would still get everything. |
| The satellite grants each connection a rate | Not built. It needs a controller for each class and cell, and a rate does not stop when answers do. |
| A window sized by latency | Not built. Far cells dominate the latency, and their requests would block a small window. |
| **Answers return credit** | Built. An attempt costs 1, a served request earns 2, a shed one 0, and any other failure 1. It needs no measurement of a rate. |

Only a refusal that the satellite marks as shed limits a class. So one account's full outbox, or a roaming account's far cell, slows nobody else.
A queue on the link limits reads by the same credit. One estimator of pongs finds that queue, and sets the time after which a satellite counts as silent.
Page limits remain: they bound one reply, not the load.

## Measurements

All are from the load simulator, one seed each. Goodput is that at twice the capacity, over the capacity that the same build measures.

| Change | Result | Kept |
|---|---|---|
| Credit of 1.25 for a served request | Satellite 0.99; host short of packets 0.69 and 0.84. Its cycles take a second, so the credit of reads grew too slowly. | |
| 1.5 | Packets: 0.73, 0.92 | |
| 2 | Packets: 0.97, 1.00 | Yes |
| A shed write waits 6 s instead of 2, newest first | With the next two rows, failed writes after a power loss at 70% fell from 172 to 0 in seed 0 | Yes |
| It waits for credit, not for its retry delay and a backoff | 59 to 14 failed writes, together with a credit of 2 for writes | Yes |
| A batch of 320 writes instead of 230 | 14 to 0; goodput 0.99 to 0.96 | Yes |
| Writes are shed as early as reads, and no read is exempt | 14 to 79 | No, so those special cases stay |
| A saturated machine limits feed loads like writes | See below | Yes |

**The last row lowers the best goodput.** A feed load costs about a fourteenth of a write. A host short of CPU time used to reach 4,100 operations a second by shedding three
quarters of the writes, while it could serve 2,500 in the offered mix. Now it serves 2,300-2,500 at any overload, and fails a quarter to a third as many writes, of a load that is also about half as high. With the old rule, 70% of the
best goodput exceeded what the host can serve whole, so the heavy seeds could not pass at all. A busy satellite likewise falls from about 3,400 to 2,400 at twice its capacity, and acknowledges more writes.

## Calls

A caller could not tell a slow holder from a lost attempt. With the sparse traffic between most pairs, a call of over 220 ms was repeated and also sent to the other voters, which forwarded it.
The holder now sends receipts. A query by the caller would have cost a further round trip before every failover. A holder that answers other calls gets a repeat only if it has received a later call.
I did not measure this change alone: the simulated cities call each other too rarely.

A window for each pair was not built. In a fleet each pair has a call or two in flight, so it would bind nothing. The resend budget therefore remains, for failures.

## A starved holder

With the above, `starved_machine.toml` completed on a quiet 32-core machine, without an election. But it had 590,000 `unavailable`, 1.4 million lookups that found a lapsed read lease,
254,000 forwarded calls and 179,000 new connections. By reading, a holder whose heartbeats were late looked like one that is cut off: it answered no probe, returned its calls after 440 ms, and
its timeouts were no reason to limit credit. While its machine is short of CPU time it now counts as serving until it resigns. That change is not measured on real processes.

## A slow disk and the send window

The window shrank whenever acknowledgements were slow, although a smaller one cannot shorten a sync. It now does so only while heartbeats are late too. Only a unit test shows that.

## Wrong guesses

- I expected a small excess of credit to be best. A shed request that shares a batch costs almost nothing, and an empty queue on the satellite costs goodput.
- A pong's whole delay first set the timeout, so one slow page postponed the next failover by 600 ms. Only the silence after a ping does now.
- A retry delay first counted from each batch. An overload that had ended then still refused a few reads at once, 2 s later. It counts from its refusal. That made `cpu-throttle` 1, 3 and 14 pass, but three overloads of a host fell from 0.93, 0.90 and 0.88 to 0.88, 0.87 and 0.83; the last pair also differs by other changes.
- A queue on the satellite's own interface looked like the terminal's link. Reads were limited and writes were not, which took all packets. That signal is ignored while the satellite sheds.

## Open

- At 70% of its capacity the worker is 98% busy. When the failed owner takes its cells back 12 s later, the moving event streams treble the median latency, and one or two seeds in eight still fail a few writes.
- Of 32 overload seeds one failed, by its latency 9 s after the overload; the lowest goodput was 0.88. Of 28 heavy seeds, two of `cpu-throttle` failed.

## Second round: an honest check of P5

The first round recorded another request's refusal as the retry signal of a write that waited for credit, for up to 6 s. With the earlier definition, 6 of 7 load seeds had
up to 1,698 unanswered writes, so the counts of late writes above can be too low. It had also lowered the hosts' capacity from 4,100 to 2,500 operations a second, and their
scenarios followed. Admission has the batches of 0.5.0 again, and `host-overload` assumes at least 4,100.

A write that must be answered within 2 s can only be sent or refused. Refusing it fails writes in every failover, and sending all of them moves the excess to the satellite.
So writes have a bounded reserve. Figures are from the simulator, one run a seed; any unrelated commit changes them by about as much as the smaller differences.

| Design | Writes that fail after a power loss at 70% (seeds 0, 1, 6, 7) | Overloads of a host |
|---|---|---|
| A reserve of 6 s pays first attempts; a shed write waits 6 s, newest first | 63, 22, 24, 20 | Seed 2: 68% of the capacity |
| The same, repeats oldest first | 15, 8, 0, 1 | With the next table's first three rows, 11 of 12 were still slow 5 s afterwards |
| Each postponed write uses up the reserve; without one, a shed write has 2 s | 77, 143, 109, 152 | 8 of 9 pass |
| A served write returns what it drew | 36, 23, 32, 0 | 4 of 5 pass |
| **The same with a reserve of 10 s** | 0, 54, 0, 0 | Kept |
| Twice that reserve | None in 8 seeds | 7 of 7 pass, but `satellite-overload` 0 was still slow 5 s afterwards |
| Twice the credit of 4 s | 0, 0, 33, 0 | Not kept: no better |

At 70% the successor needs 7 s for the backlog, also because it returns the cells to the restarted owner meanwhile, and every event stream then polls across satellites.
No reserve separates that from a short overload at twice the capacity. Cheaper moves of streams would.

| Change, on `host-overload` 2 (short of packets) | Goodput over the capacity | Kept |
|---|---|---|
| None | 0.65 | |
| A read without credit fails after 1 s, not 2 | 0.69 | Yes |
| A shed request returns half of its credit, and a served one 1.5 | 0.80 | No: worse with the next row |
| Admission pauses for 0.3 of the network's delay | 0.97 | No: writes would load a congested network several times as much |
| Feed loads keep whole batches on a congested network | 1.04, of a capacity that rose from 5,100 to 6,400 | Yes |
| Batches are 20 ms apart from a network delay of 50 ms | 1.03 to 1.09. The median latency afterwards had stayed at 190 ms, and now recovers | Yes |
| The allowance for a write's first answer follows the estimator | 1.03 to 1.02 | Yes, for the late answers of real runs; not measured there |

In `cpu-throttle` 1, two writes were answered after 2.01 s. The requests that had moved to the successor waited 600 ms in its sockets, because its turns were too short to earn a larger read.
The budget now follows the age of the input. That successor also had a turn of 245 ms, for the polls of all streams: a received call gets its task before its admission. That is open.

With all that was kept, the 32 overload seeds pass, with 0.91 to 1.50 of their capacity. At 70%, two of eight seeds fail one write each. Of eight `cpu-throttle` seeds, one has a write that is answered after 2.08 s.
