# Commands doubted copies that were current

ops-9, ops-14, ops-15 and host-4. Found by model testers of the operator's tools and of full disks.

**Symptom.** After one fault, `backup`, `retire` and `drain` refused, although everything had two good copies.

**Rule.** A fault makes only the copies on the faulty satellite doubtful.

| Case | Cause | Fix |
|---|---|---|
| A host is down, and users upload | A completion or batch recorded that a copy was missing, but not whose. Until the next probe all three counted as outdated. | `record_missing_copies` starts that holder's outage first, with the existing command `RecordProbe`. It also records a second holder's miss during another's outage, which the status did not show. |
| A holder is destroyed, and another restarts | A copy counted only after a comparison with both peers, including the dead one. | A peer that has compared with the silent one, and has not restarted since, stands in for it. |
| Two holders of an unused shard are lost | The backup checked shards without data. | It skips them. |
| A host's disk is full | Several running satellites were never omitted, because cells can move to them. | That holds only for one that accepts replicas. |
| A drained host lacks a batch | Any missing copy anywhere stopped the drain. | The shard's own list of current holders decides. |
| Two hosts | The drain waited 300 s for the impossible. | It refuses at once. |

**Cost.** The first acknowledgement that a holder misses takes one more commit, and its replacement can start up to 20 s sooner.

**The first fix could lose data.** It ignored silent peers. A model tester of the fix restarted both other holders on empty disks: they compared with each other, and `retire` banned the only copy.
`silent_archive_holder_is_not_retired_after_both_others_have_lost_their_disks` shows that.

**Tests.** `cell_names_the_holder_that_lacks_a_file_or_batch_at_every_moment`, `destroyed_archive_holder_is_retired_after_another_has_restarted`,
`cut_may_omit_one_copy_of_each_group_and_archive_shard`, `batch_that_only_the_drained_host_lacks_needs_no_wait` and `drain_of_one_of_two_hosts_is_refused_at_once`.

**Open.** If both other holders have restarted, nothing shows that their disks are intact, so the commands wait for healing. That needs each partition's version in the status.
A drain still waits for an unused shard with a lost holder, because stopping the host would fail its first uploads. It also waits for a hung satellite, which could wake and take cells after
"safe to stop". A host with 128 to 256 MiB free takes cells but keeps no snapshot, so a backup needs its drain.
