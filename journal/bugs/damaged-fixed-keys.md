# A flipped bit in `fixed-keys.json` stopped a host (storage-8)

**Found by** a model tester of storage.

**Symptom.** `zimra up` refused to start, blamed the intact `cluster.toml`, and advised an empty disk for the whole host.

**Cause.** The record had no checksum.

**Fix.** It has one, and a record that fails it, does not parse or cannot be read for `EIO` is rewritten with a warning. A record of an earlier
version gets its checksum at the first start. Until then a mismatch is still an error, which now names the record and says when to delete it.

**Cost.** A key that is edited at the same start as the damage is not noticed locally. Other hosts still refuse it.

**Tests.** `damaged_record_of_the_fixed_keys_is_rewritten`, `every_flipped_bit_of_a_record_is_recognized_as_damage`.
