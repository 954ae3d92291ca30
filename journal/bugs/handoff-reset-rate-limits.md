# Each handoff granted a new burst of writes

K30. Found by a model reviewer by reading.

**Cause.** The buckets of `account_writes` and `account_new_conversations` were only in the holder's memory.

**Fix.** The holder commits a bucket that needs more than a second to fill, once for each second of tokens, and the next holder loads it. To count every
write in the state machine would add to every send's command.

**Test.** `write_limit_spans_a_handoff` failed before.

**Cost.** Two small commands a second for an account at its limit. A handoff still grants up to two seconds of tokens. After a failover a bucket can be as
empty as it was at the last commit of the cell's time.
