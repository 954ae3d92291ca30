# A stored write got 406

clients-4. Found by a model tester of the clients.

**Symptom.** With `Accept-Encoding: gzip, identity;q=0`, every route answered 406 after it had taken effect.

**Cause.** Each of the two compression layers has one coding, and overwrites the status if neither that nor `identity` is acceptable.

**Fix.** Exclusions of `identity` and `*` are removed before those layers. A reply that is short, or has no acceptable coding, is sent uncompressed, as RFC 9110 permits.

**Tests.** `write_is_acknowledged_whichever_codings_are_excluded` fails without the fix.
