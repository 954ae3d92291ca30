# A forwarded address with a port was ignored

A lead of a model tester of the clients.

**Symptom.** If a trusted proxy wrote `192.0.2.1:4711` or `[2001:db8::1]` into `X-Forwarded-For`, all its users were one source. So a guesser could lock the owner out despite `--trusted-proxy`.

**Cause.** Only a bare address was parsed, and anything else meant the proxy's own.

**Fix.** The port and the brackets are removed.

**Test.** `forwarded_address_may_have_a_port_or_brackets` fails without the fix.
