# One commit on the path of a send

Version 0.5.0 [returned to two commits](bugs/open-intent-failed-a-list.md).

## Problem

Almost every scenario missed the local send p99 of 60 ms by a few milliseconds. About half of the sends go to a
conversation in another cell. Such a send committed the message there, and then the sender's inbox row at home,
so that the sender's next list would show it. Each commit waits for a round, a round trip and a sync.

## Options

Only the first was built.

| Option | Judgement |
|---|---|
| **An intent per send**, committed at home during the call. The row follows in the background. | Chosen. It adds a small command, and no round. |
| An intent per conversation that stays open for a minute | It saves commands, but a handoff would leave thousands open, and each costs a lookup. |
| Remember the send in the holder's memory only | A failover breaks read-your-writes. |
| A list asks the cell of every conversation | It finds no row outside its page, and no new conversation. |
| Let the ordinary notice close the intent | A notice merges several senders' records, so it cannot set each one's read position. |

## When an intent may be closed without its message

A new holder can ask the conversation's cell, hear "absent", and be overtaken by the old holder's call. If it had
closed the intent, the old holder would then acknowledge a send that no read reflects.

My first design acknowledged early only under the lease that had opened the intent. That puts the second commit
back exactly where the handoff penalty is measured. Now a read leaves an intent open if the message is absent. A
collector closes it after 2 s, and a send relies on its intent for only 1.4 s (1 s at first, which a failover could
exceed). This assumes what read leases do:
that monotonic clocks run at similar rates.

Right after a send, the closing command is still queued. The read then commits an empty command behind it, which
costs the send no waiter and no task. Only intents that are open after that need a lookup: 3 in a run with
145,000 sends, and none in one with 605,000.

One mistake reached main. A send that was cancelled by its timeout left its intent to the collector, which cannot
close it while the other cell is unreachable. That account's lists would have failed for the whole outage. I found
it by rereading. A failover can still leave such an intent; see [unreachable-cells.md](unreachable-cells.md).

## Measurements

2,000 sessions in 50 cells that are changing plane, with only local conversations, 20 s a run. The versions ran
alternately on 4 cores of a shared machine, with intervals of 3 ms (poll) and 8 ms (commit), and differ only in
this change.

| | Serial commits | Intents |
|---|---|---|
| Local send p50, ms | 24.6, 24.1, 24.4 | 20.0, 20.7, 19.8 |
| Local send p99, ms | 66.0, 65.2, 68.4 | 55.5, 60.3, 53.6 |
| Satellite cores | 0.81, 0.83, 0.81 | 0.83, 0.83, 0.83 |
| CPU per send at saturation (`compare`, `zimra-cells`, batch 16), µs | 47.7, 39.5, 46.5 | 37.4, 43.3, 40.4 |

I expected the extra command to cost 15% at saturation. The noise hides whatever it costs.

## What is left in the tail

The same load for 85 s, outside handoffs, by where the conversation's cell is held:

| Holder | Share | p50 | p99 |
|---|--:|--:|--:|
| The sender's own cell | 53% | 18.6 ms | 31.9 ms |
| The same satellite | 25% | 20.7 ms | 35.9 ms |
| The next satellite of the plane | 9% | 26.4 ms | 41.4 ms |
| The next plane | 13% | 45.9 ms | 60.7 ms |

The boundary between two planes takes about five minutes to cross a city, and the route across it has three or four
hops. Such a send now starts its commit round at once. That moved its median from 48.6 to 45.9 ms, in one run each.
Changing plane for a whole H3 parent cell at once would remove these sends from the benchmark, whose cities are
such cells. I rejected it: real neighbours would be split just as often.

Forwarding after a handoff is in [handoff-latency.md](handoff-latency.md).

## Tests

The model test now lists after most writes, sometimes after a failover, with background commits delayed by 100 ms.
The simulator's devices list after a fifth of their sends, and the history checker requires a send to raise its
sender's read position. A deliberate defect that records no intent is caught as an unread own write.
