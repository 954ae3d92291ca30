# The loss of a plane undid sign-outs, blocks and deletions

L7. It was documented as the price of a forced recovery. A model reviewer [refuted that](../impossibility-arguments.md) for these writes.

**Symptom.** A standby copy lags by up to 5 s, so `zimra recover --plane` could revive a token, a password or deleted text without anybody noticing.

**Fix.** After its last step, such a write calls its cell, which ships its log at once and answers when the standby has synced it (`zimra-service/src/standby.rs`). The call follows a handoff, and no commit waits.

**Rejected.** The reviewer's design answers `outcome_unknown` without a receipt. The crash of one standby would then fail every sign-out in 343 cells for over 10 s, although a single fault must fail none.
So the wait ends after 1 s, or 400 ms before the request's deadline, and the write is acknowledged. A wait inside the commit would delay the steps after it, and make handoffs interrupt more writes.

**Cost.** One or two round trips to the opposite plane for each such write, a further one for a message in another cell, and up to one more batch and sync on the standby. It has not been measured under load.

**Open.** The write is still lost with the plane if the standby was down, or slower than that wait.

**Test.** `deletions_blocks_and_sign_outs_wait_for_the_standby_unless_it_is_down`.
