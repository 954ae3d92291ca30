# An archive holder that never returned left two copies (K4)

**Found by** a model reading the code.

**Symptom.** While a holder stayed down, its shards had two copies until an operator acted. Losing those two lost the history.

**Cause.** A shard's holders are a function of the configuration, and nothing else took a copy.

**Fix.** Each shard has a spare satellite. A partition's audits record which holder fails, and since when. After two periods the cell also sends
its batches and probes to the spare, which copies the rest by the ordinary repair. Every repair asks the spare too.

**Rejected.** Replacing the holder needs a replicated map that every reader and repair follows, and leaves deleted text on a holder that returns. Counting the spare in
a quorum could put both acknowledged copies on one host. So the spare changes no safety argument, and the status stays unhealthy.

**Found on the way.** The simulator showed an unused spare with a corrupt store, which took a peer's question for a reason to copy the partition, and then never got its
erasures. A wrong guess came first: that the cell had to probe a failing spare. It does that now too.

**Cost.** Such a partition keeps four copies for good, because a store cannot drop one. A repair makes one more call.

**Found later** by a model reviewer: with three hosts, a third of the shards had their spare on the lost host. The spare now depends on the holder that is down, and the cell records that
holder. `shard_gets_a_third_copy_whichever_of_three_hosts_is_lost` failed before. On three hosts a repair makes one further call.

**Limits.** A spare that is down as well has no substitute.

**Tests.** `shard_gets_a_third_copy_although_a_holder_never_returns` failed without the fix. It used to assert that the partition is no longer reported; it now erases
both remaining holders and reads the history. `short_outages_of_holders_use_no_spare` covers a rolling restart.
