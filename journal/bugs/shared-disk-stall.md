# A stall of a shared disk ended every lease

K43. Found by `stale_owner.toml` on an idle machine: 1,035 late writes and 6 late feed entries.

**Symptom.** All late writes were in the warm-up, before any fault, in two episodes. Each began with a second in which writes stalled (median 354 and 432 ms)
and feed loads did not (18 and 21 ms). Up to 14,763 leases a second followed, against a normal 180, and turns of 200-600 ms.

**Cause.** That pattern is a stall of the one disk, though the run recorded no disk statistics. A holder resigned if its disk had stalled and its followers reported none.
But an idle follower probes its disk once a second, so it notices the same stall up to a second later. Holders also replaced the followers that did report it.
The elections and checkpoints then saturated the machine.

**Fix.** A stalled disk has failed only once the other satellite's disk has synced in three more heartbeat exchanges (`sync_lag.rs`). A disk that is 250 ms late has its
idle followers probe theirs, so that evidence is there within the timeout.

`peak.toml` at scale 0.001 on 8 cores, with every sync blocked twice for 1.5 s by a preloaded library, one run each:

| Build | Elections | Late writes | Failed requests |
|---|--:|--:|--:|
| Before | 11,836 | 26 | 80 |
| After | 0 | 0 | 0 |

**Cost.** A follower's stalled disk is suspected about 0.3 s later. The heartbeat response has changed, and there is one more message.
A first encoding added a byte to each heartbeat and response. That alone took two load seeds below their goodput, to 84% and 77%, which shows how [marginal](../missed-time-limits.md) they were.

**Tests.** `stall_of_a_shared_disk_ends_no_lease_and_suspects_no_voter` fails without the fix. `stall_of_one_disk_is_detected_while_the_others_are_idle` is its control.
