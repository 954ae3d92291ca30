# Two voters on old disks lose an acknowledged write undetected (K3)

**Open.** Found by a model reviewer, by reading. `loss_of_both_copies_of_a_write_is_detected` is expected to fail.

**Symptom.** The two satellites that stored a write are both rolled back to before it, and the third voter never received it. The group recovers and serves without the write.

**What is safe.** A recovery needs the vote of every voter's satellite, so it keeps all that the third voter has (`write_that_the_third_voter_has_survives_two_old_disks`).
A running third voter is at most about 600 ms behind. If it was down for long enough to be replaced, running witnesses know the newer membership (superseded-membership.md).

A write that precedes a sign-up or a lease of its cell is missed only until the [directory has recorded that](../cell-progress-in-the-directory.md).

**No rule detects the rest.** Compare a power loss of the cluster just before the write with one just after its acknowledgement, followed by the two rollbacks.
All disks are equal in both, those of arbiters and witnesses included, because only two had the write. The group must recover in the first case, so it does in the second.
Stopping no satellite changes nothing: cut the two off from all others during the write, which one cutoff must not prevent, and restart only them.
So detection needs a third record of the write before its acknowledgement. Only the client has one, and any other client would still be served without the write.

| Considered, not built | Why |
|---|---|
| Arbiters store the commit index in the background | The third voter already does that. It leaves the same window. |
| A third satellite syncs each write, or its index, before the acknowledgement | It would detect the loss. But with one follower down nothing could commit until that is replaced, which breaks the promise that such a failure costs 15 ms and a round trip. Keeping both needs five voters, and the promise is two copies and one bad disk. |
