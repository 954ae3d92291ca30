# A large cell had two copies for 30 s (core-5, K4)

**Found by** a model tester of the core: after one crash, a cell of about 90 MB had two voters for 26-32 s instead of 10.

**Cause.** The replacement shared the repair rate with learners for later tenures. After a transfer the sender led nothing, so its rate fell to the minimum.

**Fix.** A needed voter's stream goes before early ones, a group's streams run oldest first, and the rate counts every group that is being sent.
The tester's script then measured 11.4 s, which includes the detection of the crash. The cost: early staging waits for a repair.

**Tests.** The two `replacement_of_a_lost_voter_*` tests in `zimra-replication`.

**The remaining 10 s are no bug.** Version 0.4.0 documents them, and they lose nothing. Meanwhile every write is still synced on two satellites, which is all that P1 promises. A second disk that fails
before the repair ends is outside the fault model. No copy takes zero time, and the rate that needed 2 s [saturated the surviving hosts](../host-failover.md#replacement-voters-saturate-the-survivors-040).
