# A revoked token used its owner's allowance of reads

clients-12. Found by a model tester of the clients.

**Symptom.** 300 connections with a revoked token gave its owner 429 for most reads.

**Cause.** A read reserves bytes for the account in its session id before the holder has checked the secret.

**Fix.** Each connection remembers up to 1,024 sessions whose last read got 401. Their reads share one allowance that belongs to no account.
The holder still decides each, so a wrong mark refuses no valid token.

**Cost.** A flood with one revoked token can give another 429 instead of 401. Whoever knows the id of the owner's live session can still compete with that session, using wrong secrets.

**Tests.** `reads_of_a_refused_session_reserve_nothing_of_its_account` fails without the fix.

## Wrong secrets with the id of a live session (W7)

**Cause.** The mark belonged to the session, so the owner's reads shared the allowance of the wrong ones.

**Fix.** It replaces the marks. Once an account has reserved 1 MiB, a read reserves more only with a token that is known to be valid: to a local replica, or else to the holder, which a profile read asks.
A connection remembers 1,024 such answers. Wrong secrets can thereby hold at most 1 MiB and one read of the 16 MiB.

**Cost.** Without a local replica, an account's fourth concurrent default read takes one more round trip, once.

**Test.** `reads_with_wrong_secrets_leave_the_allowance_to_the_session` replaces the test above.
