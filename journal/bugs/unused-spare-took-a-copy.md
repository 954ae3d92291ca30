# An unused spare copied a partition, and never got its erasures

**Found by** a model running the simulator (seeds 3735, 11791 and 24255 at b7c38a5). All three pass there with this fix alone.

**Symptom.** A fourth store kept an old copy of a partition for good, including text that was deleted later.

**Cause.** After a timeout, a repair probes its peer with an empty read. A spare with a corrupt store failed that read, and took it for a reason to repair.

**Fix.** A spare starts a repair only after a batch or an audit, which only the cell sends.

**Cost.** None.

**Tests.** `unused_spare_with_a_corrupt_store_copies_nothing_after_the_probe_of_a_repair` failed without the fix. The simulator now permits a fourth copy only where the cell has recorded a spare.
