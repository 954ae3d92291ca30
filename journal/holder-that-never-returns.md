# An archive holder that never returns leaves two copies (K4)

**Open.** Found by a model reading the code.

**Symptom.** While a holder stays down, its shards have two copies, and no other satellite takes the third.

**Cause.** A shard's holders are a function of the configuration. No replicated state could name a substitute.

**What changed.** `status` is unhealthy, `drain` does not count the missing copy, and after `zimra replace` or a start on an empty disk the holder copies its shards at once.
That still takes an operator. An automatic substitute needs a replicated map of shards that every reader, writer and repair follows. It was not attempted.

**Test.** `shard_gets_a_third_copy_although_a_holder_never_returns` is expected to fail.
