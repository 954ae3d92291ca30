# The busiest satellites were told that their links were slow

Found in [runs on many machines](../where-the-time-goes.md).

**Symptom.** Without any fault, workers gave up their leases for a "slow link" 695 times in a run at the whole peak, from 14 s into its warm-up on. The median of those satellites sent 169 Mbit/s.
Their clients left, so their requests and event streams became calls from other satellites: 66,000 forwarded calls and 198,000 remote polls a second, with late handoffs as a second cause.

**Cause.** A [burst](throttled-successor.md) has bulk priority, so it measures spare capacity, and it proves at most 84 Mbit/s. A busy satellite's burst waits behind its own frames, while a light
reference's does not. The verdict then moved a large load to satellites that had only shown that they carry a small one. The check of a holder excluded that by its size, but computed it
from one worker's traffic, and a light worker of a busy satellite is not late either.

| Option | Verdict |
|---|---|
| Larger bursts | Not built. They would add to the traffic of a saturated host. |
| Bursts at a higher priority | Not built. A slow link would then delay heartbeats. |
| The report names the rate that the reference has proven, and a satellite whose workers together send more ignores it | Chosen. It needs no threshold. |

**Cost.** One atomic addition in each turn that sends. A successor whose own cells outweigh the arriving ones is no longer passed over for a full link; its followers' check of a holder still applies.

**Result.** The next run at the whole peak had 272 reports, but also other changes and faster processors. At an eighth there were 48 instead of 40, mostly on hosts that lost half of their cores to steal.
So the fix's own gain is not measured, and reports on busy satellites remain.

**Test.** `satellite_that_sends_more_than_a_timely_burst_keeps_its_leases` fails without the fix.
