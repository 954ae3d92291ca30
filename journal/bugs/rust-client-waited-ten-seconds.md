# The Rust client's caller waited for 10 s

K36. Found in load runs ([host-failover.md](../host-failover.md)). A model reviewer suspected the two bad inputs.

**Symptom.** During an outage a write returned neither a result nor a retry signal for 10 s. The client retried on the caller's behalf.

**Fix.** A write without a password has a default timeout of 1.8 s, as in a terminal. Its error has the key, and `Session::with_key_of` repeats any write with it,
because most methods take no key. The load generator sets 10 s, so its checker and stall criteria see what they saw.

Beside it, `Client::new` panicked on a NaN coordinate, a timeout whose microseconds exceed 64 bits was truncated, and the client's own `unavailable` had no retry delay (L9).

**Cost.** A program that relied on 10 s of retries must repeat the write or call `with_timeout`. `Error` has a further field.

**Tests.** `zimra-client/tests/timeouts.rs`, `write_with_the_default_timeout_is_answered_within_two_seconds` and `retry_signal_has_a_delay_while_no_satellite_runs`.
