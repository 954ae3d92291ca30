# Revocations without effect stored records at any rate

core10-1. Found by a model tester of the core, on real processes. It was a regression of [the stored successes](applied-write-refused-after-a-suspension.md).

**Symptom.** Revoking a revoked session with new keys left 13,708 archive records in 10 s, where `account_writes` permits about 1,000.

**Cause.** Revocations are exempt from that limit, so that a stolen token cannot prevent its own. One without effect had begun to store a result.

**Fix.** The revocation of a session that is not open takes a token.

**Test.** `write_limit_exempts_only_the_revocation_of_an_open_session` failed before.

**Cost.** Beyond the limit, the repeat of a revocation gets 429. Its session is already revoked.
