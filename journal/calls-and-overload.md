# One design for calls, deadlines and overload

## Problem

Version 0.3.0 had answered each collapse with another rule: four delay signals, a failover period, a fetch pacer, paced
handshakes and two grace periods ([overload-control.md](overload-control.md), [saturated-machines.md](saturated-machines.md),
[host-failover.md](host-failover.md)). A satellite at a quarter of its real load could still fail for a minute after one reset.
I replaced those rules with three parts, while the simulator that can collapse was being built beside it
([collapse-simulation.md](collapse-simulation.md)). Later changes to the controller are in [admission.md](admission.md).

## Which signal

| Signal | Judgement |
|---|---|
| The client's send time in each request, less the connection's minimum | Not built. It sees every queue. But the ages of a batch are spread evenly over a turn, so their minimum never shows a slow machine, and one lossy ground link looks like overload. |
| An integrating controller on that delay | Not built. It winds up to refusing everything when load is not the cause, as under steal time. |
| `schedstat` | Removed. It needs Linux's statistics, and the simulator had to imitate it. |
| **How late a turn is against the core's own timeout** | Chosen for CPU time. The core has both times already. It covers long turns, run queues and steal. |
| **Heartbeat round trips beyond the route's** | Kept for the network, as a moving average. |

Neither signal refuses anything. They only slow the start of new work, so the excess collects in one queue, and one rule sheds
that queue. A lightly loaded worker on a noisy machine therefore refuses nothing: its batch is never full.

## Why classes share a turn instead of having strict priority

Writes are about two-thirds of the cost. At twice the load, strict priority gives them the whole worker, and goodput in operations
falls to about a fifth; [overload-control.md](overload-control.md) had measured that. Starved session starts would also delay
deliveries beyond 10 s. So priority is the order within a turn and who is never shed, and each class has a batch in about the
ratio of its natural rate. In a real run at five times the load, the worker started 17,450 writes and 69,803 feed loads a second,
which is the offered mix.

## What the first version got wrong

The first version had only the controller and the call machine. It passed 1,498 of 1,500 fault seeds, and failed the load
simulations. `owner-power-loss`, seed 1, at 48% of the capacity; successes of about 950 offered in each second after the fault:

| Build | 1st | 2nd | 3rd | 4th | 5th | 6th |
|---|--:|--:|--:|--:|--:|--:|
| Controller and call machine | 0 | 41 | 57 | 9 | 45 | 516 |
| And the five changes below, not measured apart | 57 | 683 | 991 | 913 | 1,198 | 950 |

I had designed against the five loops that reading had suggested. The simulator's ablations showed that they hardly mattered, and that these did:

1. **Event streams moved during the election.** Each became a long poll, with its own repeats: 5,000 calls a second for 1,000
   streams. They now move 1-2 s after the failure, and stay if the suspicion ends first.
2. **Clients left a slow holder**, because their probe was an ordinary read that waited in the same queue. It is now a frame that
   the holder answers at once, and that no other satellite answers.
3. **Repeats went to other satellites**, which forwarded them to the same slow holder. A callee that answers other calls now gets
   the repeat itself, and joins it to the running execution.
4. **A restarted owner took its cells back with a cold cache**, in the middle of the recovery. Any unscheduled transfer now waits for
   warming. The new probe keeps the clients with the real holder until then; with the old one they would have returned at once.
5. **The successor was warm only in the last third of a lease.** It is now always warm. Forwarded posts wait up to 400 ms to share a
   call, except just before the handoff. Readers are forwarded again every 20 s, or the successor would forget them after 60 s.

Three further mistakes:

- **A call waited for a holder until its deadline.** A replica that has missed its retirement never learns of one, so that attempt
  stayed open, and no refusal could be confirmed (seeds 928 and 987). The callee now returns it after 440 ms.
- **Congestion ended after 100 ms without a long wait.** Clients that batch after refusals leave such gaps, so each second a new
  burst was tolerated, and goodput swung between 1,205 and 1,935 a second (83% of the capacity). With a gap of a second, and a
  smaller retry budget for reads, it was 1,613 to 1,866.
- **I rebuilt the loop that I meant to remove.** A peer whose answers came after 700 ms counted as unreachable, and left the
  network signal, which then read zero. A host limited by packets stayed at zero goodput for good. Late answers now count.

## The call machine

A call that cannot run here at once is a frame, even if its destination is this worker. That costs an encoding for the requests of
a failover, but waiting for a holder, joining attempts and admission then exist once, in the callee.

One margin of 220 ms replaces a margin of 150 ms and a special repeat at 230 ms. It outlasts a route outage, which was the only
reason for the latter. The estimate of each peer's answer delay is gone: whether the peer answers at all is the better question.

Counting attempts, which already confirmed refusals such as `blocked`, now also keeps `overloaded` a refusal. Before, any repeat
turned it into `outcome_unknown`, which clients retry outside their budget.

## Failure detection

A follower noticed its own pause only if its timer fired over 100 ms late, and then waited 200 ms more. A pause of 700-800 ms, or
a holder that resumed later than that, caused an election. The engine now asks for a turn every 250 ms while a timeout runs, which
costs nothing while heartbeats arrive, and leaves any longer gap out of its promises and its disk timeout.

The grace period came from the core, by two formulas with eight constants. Now the holder derives it for each peer from that peer's
round trips, and sends it in the heartbeat. The simulator's allowance of 4 s after a CPU shortage is gone too.

Answers that are later than the election timeout still do not reset it. Otherwise a holder behind a hopelessly slow link would
keep a lease that it cannot read under.
