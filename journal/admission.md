# Tuning admission in the load simulator

[calls-and-overload.md](calls-and-overload.md) has the controller's design, and
[collapse-simulation.md](collapse-simulation.md) the simulator. Every figure here is simulated, at a fixed capacity,
with one change at a time. None of these changes was measured alone on real processes.

## Writes failed in a failover

After the redesign a failover no longer collapsed, but up to 126 writes failed. Counting refusals by class and cause
showed why. The backlog of the election kept every class waiting for over a second, so writes were shed together with feed loads,
and their clients gave up after 2 s.

`owner-power-loss`, means of seeds 0, 1, 5 and 7:

| Change | Errors | Failed writes | Kept |
|---|--:|--:|---|
| None | 1,039 | 41.5 | |
| Only writes run while they have a backlog and nothing is shed | 1,350 | 0 | No: one cell's writes would stop all reads for a second |
| The same, but the others keep a quarter | 1,105 | 0 | No: a further weight |
| Writes are shed after 3 s instead of 1 s, and may wait until their deadline | 979 | 0 | No: a write that starts at its deadline has an unknown outcome |
| Clients retry refused writes for 6 s | 984 | 0.5 | No: more retries in a real overload |
| A request waits for the election in its own task, not in a call to its own worker | 344 | 12.8 | Not built. The trial skipped the second admission, so it overstates the gain. |

A second series, in which no shed work waits for over 1.1 s:

| Change | Errors | Failed writes | Kept |
|---|--:|--:|---|
| None | 1,081 | 52.5 | |
| While feed loads wait, writes are shed after 2 s | 1,122 | 28.5 | Yes |
| The same after 3 s | 1,158 | 12.0 | No: with the next row, it gains nothing over 2 s |
| Every class has its whole batch, not a share of one | 591 | 6.2 | Yes |
| Both kept changes, and the next section's | 564 | 0 | |

Dividing a turn among the classes was redundant, because batches already shrink with the lag. I expected its removal to
matter only on a starved machine. It was the largest gain, probably because longer turns share more writes to terminals.

## A worker's own lag counted as network congestion

In a real run under 7 cores of steal, a worker had a lag of 130 ms and a network delay of 170 ms. A heartbeat waits for
its own worker twice, so the network was idle, but a congested network sheds without a burst's allowance. Twice the lag is now subtracted.

That has a cost. On a host short of CPU time (2 seeds), goodput fell from 2,244 to 2,183 with divided turns, and from 2,381
to 2,271 with whole batches. Errors ended 1-1.5 s earlier.

## Retries shifted an overload towards writes

With whole batches the measured capacity rose by about a tenth, and goodput at twice that was only 73-83% of it. Half of the arriving
writes were retries. They kept the write queue full while the read queue emptied between the clients' batches, so a worker
served 3 loads for each write instead of 4.4, and a write costs much more.

`satellite-overload`, goodput at a capacity of 2,430, means of seeds 0 and 6:

| Change | Goodput | Kept |
|---|--:|---|
| None | 1,790 | |
| The retry delay is the time for which the overload has lasted | 2,108 | Yes |
| A retry budget of 64 instead of 512 | 2,038 | No: a reconnecting terminal needs it for its queued writes |
| A batch of 200 writes instead of 256 | 2,020 | As 230, the peak's ratio to 1,024 feed loads |
| Clients' batches 100 or 50 ms apart instead of 200 | 1,695; 1,644 | No |

## Conversation lists

After a real reconnect of 30,000 sessions, lists got only the small batch and window of cache fills, and were refused and repeated for
9 s. They now have their own class, which is never shed. The simulator has no reconnect, so this is unmeasured.

## A host short of packets: the model was wrong

Goodput oscillated between 150 and 4,000, with about 200 late writes. The simulated interface queued every write, for
seconds. TCP does not: once a window is full, further writes share packets. With at most 10 queued writes for each connection, the same
product's goodput rose from 1,983 to 3,496 and no write was late (2 seeds). A real network's window may be larger, so
only a real run can show whether the oscillation exists.

## A write's retry period

Seeds 1, 5 and 12 of `owner-power-loss` still failed 10-31 writes. A write's first refusal came after a second or more, which left
no time in the client's retry period. That period now starts at the first refusal. Failed writes fell from 5.5 to 0, and goodput at twice the
capacity from 2,142 to 2,099 (2 seeds each). Shedding writes after 3 s instead left 2 failed writes, and cost 12% of that goodput.

## Result, and what remains

Of seeds 0-15 of every scenario, 100 of 112 passed at this point. [Three later changes](calls-and-overload.md#loops-that-the-load-seeds-found-last)
fixed all `pause` seeds and `host-overload` 2, and left 24 failed writes in `successor-power-loss` 14, so 106 pass. Before the previous section's change 103
did: it moved seeds that were near a limit in both directions. Version 0.3.0 passed 28 of 56, in an earlier model.

| Scenario | Failed seeds | Cause | Tried |
|---|---|---|---|
| `satellite-overload` | 6, 7, 14 | Goodput is 82-85% of the capacity. The first 2-3 s are the worst, while writes are not yet shed and clients still retry. | |
| `host-overload` | 2, 13 | Goodput is 82-84%. | |
| `owner-power-loss` | 12 | 2 writes fail, at 59% of the capacity. | |
| `pause` | 3, 4, 5, 10, 11 | 1-32 writes are answered late. A neighbour wins a hedge, so the client suspects the holder and sends its whole backlog again through the neighbours. | On seeds 3, 5 and 11: if a won hedge suspects nobody, all pass. A longer ping timeout cut late writes from 27 to 9. Answering probes without a read lease did nothing. |
| `successor-power-loss` | 14 | Goodput is halved for 12 s, and 1,535 writes fail. The third voter gets the leases, but the clients stay on other satellites, which forward everything. | |

`steady` and `cold-start` pass all 16.
