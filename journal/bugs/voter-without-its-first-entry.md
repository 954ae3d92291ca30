# A directory voter without its shard's first entry counted as a bad disk

**Found by** simulator seed 14673 of b7c38a5.

**Symptom.** A voter stopped between a shard's first election and the arrival of its first entry. After one emptied disk and a restart, the shard needed `zimra recover`.

**Cause.** That voter's log was empty, like an emptied one, which made two bad disks. Its term proves nothing, because an emptied disk can learn the term too.

**Fix.** Each voter writes the same first entry, of term 1, before it votes in the first election. That election is unanimous, so afterwards only a bad disk has an empty log.
Every elected term is higher, so any other log is newer, including those of earlier releases.

**Test.** `shard_recovers_from_one_bad_disk_beside_a_voter_without_its_first_entry` fails without the fix.

**Cost.** One more entry in a new shard.
