# Each handoff reset the limit on searches (feed-10)

**Found by** a model tester of feeds and accounts: 187 searches succeeded in 35 s, instead of 100.

**Cause.** This limit had a volatile limiter of its own.

**Fix.** It is an `AccountLimit`, which the holder saves like the others. No other limit of an account has its own limiter.

**Cost.** One background command for each two searches of an account that uses its burst.

**Test.** `search_limit_spans_handoffs`.
