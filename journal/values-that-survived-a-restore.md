# Message cursors and session ids survived `mark-restored` (L4)

**Found by** a model tester, as a lead. Three tests reproduce it on 0.4.0.

**Symptom.** After a marked restore, an old message cursor was accepted and could skip messages, and an old session id revoked a new session.
A cluster also started with an older `restore_generation`, which revives all old ids.

**Cause.** The terminal made message cursors from a sequence number alone. Session ids had no generation, because they are part of tokens,
which must stay valid. Only `cluster.toml` held the generation.

**Fix.**

- A message cursor names its conversation, whose id changes with the generation.
- A session id has 32 bits of the generation in its unused half. Authentication ignores them, and revocation requires them.
- `fixed-keys.json` records the generation, and a host refuses a lower one.

**Cost.** Nothing changes for a cluster that was never restored, except for longer message cursors. One that 0.4.0 restored answers 410 to
0.4.0's message cursors and 404 to its session ids, so apps list both again. In a restored cluster, one random token in 1,024 decrypts to some
account's key, and is then refused by its cell.

**Tests.** `message_cursor_from_before_a_restore_has_expired`, `session_id_from_before_a_restore_revokes_no_new_session`, and the end of
`restore_keeps_the_backup_and_refuses_every_earlier_cursor_and_id`.
