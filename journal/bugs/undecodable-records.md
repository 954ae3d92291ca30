# Replay discarded records that did not decode (K2)

**Found by** reading.

**Symptom and cause.** Replay treated a record or checkpoint that passed its checksum but did not decode as disk damage, and a directory shard
skipped such a claim. An encoding bug would have removed the state from all three replicas at one restart.

**Fix.** `Engine::new` and `NodeCore::new` return an error, and the satellite stops. Only a checkpoint with missing chunks is still damage.
A frame with a command that does not decode is refused whole, and so is such a checkpoint from a peer, so neither reaches a log or causes a panic.

**Tests.** The tests named `*_does_not_decode_*` in `zimra-replication` and `zimra-core`. `r9_recovery_tolerates_damage_to_any_record_of_one_disk`
modelled damage as an undecodable payload. It now loses that record alone, and that record with all later ones, as the write-ahead log does.

**Cost.** A follower, and replay, decode each command twice. This was not measured.
