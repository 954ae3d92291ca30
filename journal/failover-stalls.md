# The longest failover stalls

## Problem

Two 30-minute runs had one stall each over the 1.5 s limit, of 2,456 and 1,579 ms, and nothing recorded why. An
election takes 0.72 s. The report now prints the faults and lease changes around each stall over 1.1 s. Those
two runs cannot be replayed, so the causes below are those that I could reproduce, not proven to be theirs.

I used two 150 s variants of `all_faults.toml` at scale 0.0002, side by side on four cores of a busy machine.
*Outages* has about 39 kills, pauses and cutoffs. *Overlaps* adds slow disks, cut links and throttles at 25 times
their usual rate. Each figure is the longest stall of one run, in ms. Other changes landed between the rows.

| Build | Outages | Overlaps |
|---|--:|--:|
| New order of guesses; retransmission | 1,164 | **1,706** |
| Votes wait for no sync; earlier resignation; clients now probe before they hedge | 1,308 | 1,307 |
| The same, with a trace of attempts | **1,665** | 1,314 |
| Second hedge after 300 ms | 1,303 | **1,554** |

## Causes

1. **A slow disk on a surviving voter** (1,706 ms). With two voters left, the pre-vote, the vote, the term's first
   entry and the write each waited for a 200 ms sync. Elections ended 1.1 and 1.6 s after the fault. A voter never
   survives a restart, so only a recovery needs its vote on disk. A vote up to two terms ahead now precedes its
   sync, and a restarted satellite skips two terms.
2. **The client's first alternative had failed too** (1,308 and 1,665 ms). It need not hold a replica of the
   cell, so the injector allows that. The second hedge came 800 ms after the first, and now comes after 300 ms.
   A slow satellite therefore causes 8 hedges in 1,000 writes instead of 4. I suspected the satellites' routing
   until the trace showed the client's attempts.
3. **A holder that sends but does not receive** resigned on the heartbeat after it lost its quorum. It now waits
   20 ms and tells its followers at once, which saves 80 ms by arithmetic.
4. **Callers cycled through four satellites**, of which the dead owner and the previous one are useless during
   an election. After one pass they alternate between the other two. By arithmetic that saves up to 230 ms.

The 1,554 ms stall was an inbound cutoff just before a change of plane, in a run with a link cut every 3 s. The
election ended after 1.0 s. I attribute the rest to detours, and did not confirm that. Stalls of two cells also
still add up: a send whose two owners were cut off 0.9 s apart took 1,429 ms.

A promise of 500 ms instead of 700 would shorten every case. It would leave a read lease of 300 ms, which the
200 ms outage below and one heartbeat interval already use up, so I did not try it.

### The 30-minute run: still 78 ms too long

At commit 41c7415 and twice the earlier load, the longest stalls of 393 faults were 1,578, 1,476, 1,452 and
1,452 ms. Their elections were on time, and the writes ended 670-900 ms after the new lease. In three of the four,
other requests to the same cells ended within 150 ms of the election. The late ones include reads, and almost none
had a retry signal. In one fault, those that began shortly before the election all took about 795 ms.

That fits one wait of `MAX_ATTEMPT_MARGIN` (750 ms) in `zimra-core/src/caller.rs`. A call waits that long if its
destination's recent answers were 190 ms late, as after a route outage, or if the resend budget is empty. The run
resent 679,000 calls. The history has no attempts, so neither cause is confirmed.

[failover-tail.md](failover-tail.md) continues from here.

### Two mistakes in the vote rule

- I first made every non-voter skip two terms beyond its *current* term. A candidate then always used the
  previous round's answer, and recovery never finished (random seed 21469). The skip is now fixed at the restart.
- A reviewing model found that a deposed holder can append a restarted replica's promotion, which ended the skip
  and let a lease number be used twice. 30,000 random seeds had missed that. Only a committed promotion ends it.

## Losing a follower

The next owner routes between the holder and the third voter. When it dies, the holder reaches neither for the
200 ms in which routers detect that. The product added a wait for the next heartbeat, a probe and its rejection.
Now the entries are repeated every 25 ms while the peer is silent, so a commit takes the outage, at most 25 ms,
and one round trip over the detour of about 42 ms. A test with a simulated network asserts that bound.

The outage itself is avoidable only if a voter is on the holder's other side. I tried that, by keeping the previous
owner as a voter in every tenure (`changes_plane = true` in `select_voters`). Successors were killed in three cities
every 10 s; one 100 s run each, at the same time, in ms:

| Voters | Follower: median, maximum (29 faults) | Owner: maximum (20 faults) |
|---|---|--:|
| Holder and the next two (chosen) | 205, 276 | 862 |
| Previous, holder and next | 45, 411 | 1,054 |

Version 0.1.0 gave 289 and 315 ms in 7 such faults of another run. The second row removes the median stall but not the longest,
probably because calls between cells cross the dead router too. It slows the failover of an owner, whose voters must
then elect over the detour, and replicas would no longer ride on the next satellites. Relaying through another
plane, above IP, would need two relays and their handshakes, and was not built.

So a follower's failure stalls nothing in replication, but **the loss of its router still stalls writes for 0.2-0.4 s**.
The 30-minute run had a follower p99 of 295 ms, and a maximum of 640 ms that I did not diagnose.

## Handoffs that became elections

On 32 hosts without faults, 19 of 10,002 handoffs did. A successor ignores a transfer that has overtaken an append,
and a test with reordered frames covers that case. The transfer's frame now repeats the unacknowledged entries.
The run was not repeated.

## Roaming users in `stale_owner.toml`

A twentieth of its sessions are far from their home cell, and the report counted their sends as local, so that no
system could meet a p99 of 60 ms. Leaving them out would have left them without a target. The report subtracts
their round trip instead, as it does for far sends.
