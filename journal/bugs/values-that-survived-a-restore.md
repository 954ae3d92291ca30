# Message cursors and session ids survived `mark-restored` (L4, operator2-6)

**Found by** a model tester, as a lead. A model tester of the operator's tools confirmed it, and found the conflict below.

**Symptom.** After a marked restore, an old message cursor was accepted and could skip messages, and an old session id revoked a new session.
A cluster also started with an older `restore_generation`, which revives all old ids. And the repeat of a password change that the
backup had got 409.

**Cause.** The terminal made message cursors from a sequence number alone. Session ids had no generation, because they are part of tokens,
which must stay valid. Only `cluster.toml` held the generation. Two stored hashes covered the public account id, which a restore changes.

**Fix.**

- A message cursor names its conversation, whose id changes with the generation.
- A session id has 32 bits of the generation in its unused half. Authentication ignores them, and revocation requires them.
- `fixed-keys.json` records the generation, and a host refuses a lower one.
- The salt of a password change and the hash of a trusted sign-in source cover the id of generation 0.

**Cost.** Nothing changes for a cluster that was never restored, except for longer message cursors. One that 0.4.0 restored keeps its session
ids and message cursors (sign-out-after-a-restore.md), but forgets its trusted sign-in sources once. In a restored cluster, one random token in 1,024 decrypts to some
account's key, and is then refused by its cell.

**Tests.** `message_cursor_from_before_a_restore_has_expired`, `session_id_from_before_a_restore_revokes_no_new_session`,
`password_change_in_the_backup_can_be_repeated_after_a_restore`, and the end of
`restore_keeps_the_backup_and_refuses_every_earlier_cursor_and_id`.
