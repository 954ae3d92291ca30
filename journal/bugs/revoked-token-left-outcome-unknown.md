# A revoked token's interrupted write got `outcome_unknown` (T20, K6; partly open)

**Found by** the simulator, in seeds 24741 and 39059 of commit 930cada8, and by the audit of a rolling upgrade.

**Cause.** A holder checks the token before the key, so its 401 says nothing about an attempt that a handoff interrupted.

**Fix.** For a closed session, the holder proves that the write is not stored: no handler of it runs, a barrier commits, and the key is absent. The 401 is then final.
That covers the writes that only their own handler proposes: posts that are no reply or repost, messages in the sender's cell, likes, profiles and settings.

**Still open.** Any other write travels in a call, which can arrive at any age, so absence proves nothing. The fence of a suspension would stop the call, but it refuses the key for good,
and a client that signs in again repeats its queue with the same keys. A fence for one session needs the session in every call and append, which changes the format of a send.
An upload whose file is deleted is not covered either.

The simulator's excuse therefore stays. So does that of the upgrade's audit, whose holders of 0.6.0 give no proof.

**Cost.** Such a 401 takes a commit, and up to 500 ms. An account gets 2 proofs a second, with bursts of 20, apart from its limit on writes.

**Tests.** `messaging::tests::closed_sessions`, whose `refusal_of_a_send_to_another_cell_is_final` is expected to fail.
