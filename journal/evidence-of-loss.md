# Repeats only on evidence of loss

## Problem

At the whole peak, without a fault, there were 272 reports of slow links, and each second 35,000 resent calls, 13,000 failed notices, 11,000 forwarded calls and 73,000 remote polls
([where-the-time-goes.md](where-the-time-goes.md)). The rule is that work is repeated, and a lease moves, only on evidence of loss. None of the changes below has run on many machines.

**The count of resent calls was too high.** It included backup copies and the archive's hedges and pushes, which healthy reads cause. They are now `hedged_calls_total`, so the two counts together compare with earlier runs.

## Reproduction

One hot worker does not show it. I offered twice its capacity to one of a satellite's four workers in the load simulator (two seeds): no call was resent, no notice failed and no lease moved.
That scenario was not kept. A real `hot_zone` at up to seven times its peak had 69 forwarded calls, no failed notice and no impairment. The triggers need late turns, slow commits or stalls, so the tests inject those.

## Changes

| Trigger, in the simulator | Before | After | Entry |
|---|--:|--:|---|
| A successor's frames leave 150 ms late: it gives up its leases | yes | no | [A stall passed for a slow link](bugs/stall-passed-for-a-slow-link.md) |
| A follower passes 60 posts to a holder whose turns are 80-200 ms late: repeats | 14 | 0 | [A call to a slow worker was repeated](bugs/slow-worker-got-repeats.md) |
| A far satellite passes 20 posts to voters whose turns are 80, 100, 150 and 200 ms late: repeats | 20, 36, 10, 48 | 16, 0, 12, 42 | The same |
| Syncs of 1.3 s on the receiver's voters: failed notices; proposals | 18; 95 | 0; 42 | [Notices](bugs/slow-notice-failed.md), [proposals](bugs/slow-command-was-proposed-twice.md) |

The rows were measured on intermediate builds, before turns were bounded.

## Options

| Option | Verdict |
|---|---|
| A successor's check only postpones its handoff | Not built. A false report would still make a handoff late, and the successor's clients must leave a link that is slow. |
| A holder sheds only if its own socket stays blocked | Not built. A queue in a router blocks no socket, and neither does the emulated throttle. |
| A train of small bursts, judged by its fastest part | Not built. The transport bundles them, and the receiver's poll interval would hide a link that is half too slow. |
| Time a burst from a pong | Chosen. |
| Send receipts earlier by three of the worker's recent long turns | Dropped. The far satellite's repeats were 14, 26, 8 and 0. It rests on an estimate, and the receipts were still tasks. |
| A query for each late call, which the callee answers with a receipt or "unknown" | Not built. It is exact, but needs a new message beside the old ones until an upgrade is final. |
| One ping for each worker and priority | Chosen. Release 0.6.0 answers it. |
| Ping a silent satellite before any repeat | Not built. A far call that is really lost has no time for another round trip. |
| Clients move only when the alternative holds the lease | Not built. The documented client moves when a hedge wins, a lost ground link needs that, and no run above had clients that left. |

In 150 seeds of a partition between two hosts, no request got a retry signal, with or without the channels and the follower's rule. Seed 84 kept a former standby copy in both.
An intermediate build had one retry signal in seed 7, which I did not trace.

## Not solved

- **A far satellite that is silent for 220 ms still gets a repeat,** and its follower forwards another. That happens from turns of about 80 ms, and in any longer stall of a host.
- **A callee's deadline omits the wait in a socket.** That in a mailbox [now counts](bugs/forwarded-refusals-and-expired-calls.md).
- **An impaired worker makes callers avoid its whole satellite** for 9 s.
- **A relay route starts if the relayed pong merely arrives first.**
- **Log entries are retransmitted after 50 ms of silence.** That keeps a commit short after a route's outage.
- **A forwarded refusal has no retry delay,** and the answer to a notice names no holder.
