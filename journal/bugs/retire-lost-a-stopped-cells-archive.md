# `retire` banned every copy of a stopped cell's archive (ops-11)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** While a plane was stopped, the three archive holders of one of its cells were retired within 0.3 s, without `--accept-data-loss`. The cell's history and files were lost.

**Cause.** Only a cell's replicas name its archive holders. The status took a cell without a reachable replica for one without an archive.

**Fix.** `ClusterStatus::list_unknown_archives` lists the unavailable cells, and the unavailable directory shards that may hide one. `retire` waits for them, and so do `drain` and
a backup that omits a satellite, which had the same mistake. A silent satellite, or a voter, can still be retired if two other voters have the cell's log, because that can be what ends the outage.

**Rejected.** Satellites could report the partitions that they store. That does not show which copy is current, and needs a new status message.

**Cost.** One unavailable cell blocks these commands everywhere, until it returns or is recovered.

**Tests.** `no_satellite_is_retired_while_a_stopped_cell_may_have_its_archive_there` and `unavailable_cell_on_other_hosts_may_need_the_host_for_its_archive` failed without the fix.
