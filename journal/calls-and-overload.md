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

The first version ignored every gap between turns that was longer than a timer's. A worker whose turns were all 100 ms late then
counted no time at all, and elected nobody until the shortage ended. Only a gap of over 350 ms is a pause now. With all turns that late,
an election takes 2.2-2.45 s (40 start times). My first test allowed 1.5 s, a guess, and now allows 2.1 s after its first 0.5 s; version 0.3.0's allowed 4 s.

## A loop without an end

Two of 3,000 seeds hung. The repeat of a long poll waited twice its elapsed time less the handler's time, which can be zero, and
the machine then handled the same timeout forever. A real worker would have spun too. Every wait is now at least the margin.
My own tests had used only calls without a handler time.

Seeds 1494 and 1531 were the simulator's mistake. Frames that a throttle has queued keep their slow departure times, so the
link stayed congested for up to 2 s after the fault had "ended". I first suspected a stale round trip, and found none.

## Loops that the load seeds found last

| Seeds | Loop | Change | Its own gain |
|---|---|---|---|
| `pause` 3, 4, 5, 10, 11 | After a pause of everything, a neighbour wins a hedge, and the client sends its whole backlog again through it. | An answer is no evidence against the owner while the winner's own handshake has just been stalled. | 11 to 16 of 16 seeds |
| `successor-power-loss` 14 | The lease went to the third voter, while the clients used satellites that forwarded everything. | The holder keeps the lease while the scheduled successor is down, as it does for a cold cache. | Failed writes: 1,454 to 24, measured together with the longer retry period for writes |
| `host-overload`, short of packets | Goodput swung between 1,700 and 6,300 a second. Clients stopped batching before the queue had drained. | The retry delay is at least twice the network's queue. | Goodput over capacity, 8 seeds: 84-111% to 86-153%, median 97% to 110% |

For the pause I first distrusted any satellite for the whole duration of its handshake. An ordinary hedge is answered sooner than that, so a lone client never left
a dead owner, and two client tests failed. For the packets, halving the pause between batches gave 82-98%, and both changes together 89-106%.
Goodput can exceed the capacity because that is measured without batching.

## Not solved

- **A machine without idle cores was worse than in 0.3.0,** with 2,793 late writes in `saturation.toml`. I ran it last, because I trusted the
  simulator's hosts. Removing `schedstat` was the mistake; see [slowdown.md](slowdown.md).
- **A throttled successor is worse than in 0.3.0.** See [handoff-latency.md](handoff-latency.md#the-throttled-successor-measured).
- **A lost follower that routed the writes** still stalls them until the routers detour. I built nothing for it. The only route that avoids the
  follower has two relays in the next plane, and so three handshakes. By estimate that saves half of the 200 ms. Letting a frame name its route would change the emulated network, not the product.
- **Windows are per class, and no longer per cell.** By reading, requests that wait for one unreachable cell can hold most of a class's window
  on a worker. The flows take turns, so the other cells slow down but do not stop.
- **The constants are not halved.** Core, service, node, transport and client had 312 constants of all kinds, and have 273.
  Most of the rest pace the outbox, fan-out and the archive, and could become work of the `Background` class if that counted bytes.
- **The peak costs 40% more than in 0.3.0** (three alternating runs; docs/performance.md). Half is the scenario's change from one worker to four. The rest came from
  changes that were each judged on their own scenario: previews, the always warm successor and southbound owners. `peak.toml` should have run after each. Next, switch each off alone.
- **`refuse_request` judges congestion from the raw round trips,** while admission subtracts its own lag from them. That stays: it asks whether followers
  answer at all, not where the queue is.
