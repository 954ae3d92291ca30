# A drain or directory recovery tried every satellite of a host (core9-8)

**Found by** a model tester of the operator's tools.

**Symptom.** On three hosts with 396 satellites, `drain` took 29-37 s, and `recover --directory-shard` 94 s against its timeout of 30 s. With 792, the recovery took 186 s.

**Cause.** A placement prefers any satellite of an unused host, and a holder learns only by a heartbeat that one is unusable. Cells skipped a host whose
satellites were silent, but not one whose satellites declined replicas. Directory shards skipped none.

**Fix.** Both skip a host on which three satellites are suspected for any reason, and none is known to accept replicas. The tester's script now takes 0.9 s and 3.4 s.

**A mistake on the way.** A declining holder skipped its own host even if no other was left, and kept its lease. `call_finds_a_cell_whose_next_eight_owners_are_draining` showed that.

**Tests.** `cell_leaves_a_large_draining_host_within_ten_seconds` and `directory_shard_is_recovered_on_the_last_large_host_within_ten_seconds`.
