# A new host refused its corrected cluster.toml

**Found by** a model tester of the operator's tools, on real processes (operator3-9).

**Symptom.** After one start with a wrong fixed key, `up` refused the right value, and claimed that the cluster was created with the wrong one.

**Cause.** The keys were recorded before any peer had accepted them.

**Fix.** A first start fails if running hosts refuse a fixed key and none accepts the host, so nothing is recorded. If no other host runs, the wrong value is
still recorded; the later error now says whose value it is, and what to delete.

**Test.** `new_host_starts_after_its_fixed_key_is_corrected`, which failed without the fix.
