# Replaced satellites started a second, empty directory shard (operator3-3, K3)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A recovered shard ran on two substitute voters. Its own three satellites were replaced, and every handle was lost.

**Cause.** Three empty disks look like a new cluster, and their first election asked no other satellite.

**Fix.** The first election needs an answer from every witness, and fails if one has a replica or tombstone of the shard. Other recoveries
of a shard ask witnesses as those of a cell do.

**Test.** `fixed_group_does_not_start_again_empty_beside_its_substitute_voters` in `zimra-replication`.

**Cost.** A new cluster has no directory until its first 131 satellites run. Three empty disks without a substitute are in
three-empty-directory-disks.md.
