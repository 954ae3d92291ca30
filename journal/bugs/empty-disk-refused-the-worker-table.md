# A host on an empty disk refused `worker_table`

ops3-3. Found by a model tester of the operator's tools.

**Symptom.** In a finalized cluster with `worker_table = true`, a host that had lost its disk exited unless another host answered.

**Cause.** The check took an empty disk for one of a cluster that is not finalized.

**Fix.** Only a disk with earlier data refuses the key. An empty one gets a marker, so that it also restarts before it has met a peer. Peers refuse a host with another value. Taking the key as proof of the finalization was rejected: a wrong key would then finalize the cluster.

**Cost.** A new cluster without `initial_release` can start with the key, and 0.6.0 cannot then replace one of its hosts.

**Test.** `host_on_an_empty_disk_starts_with_the_table`. `existing_cluster_takes_the_table_after_finalizing_and_loses_nothing` expected the refusal on an empty disk, and now expects it after a first run.
