# The map's token never changes by itself (K30)

**Found by** a model reading the code. The behaviour is unchanged.

The token is a hash of `admin.pem`. 0.4.0 tells operators to give it to Prometheus, so a token that expired, or changed at a restart, would stop their monitoring. It permits only the map and the metrics.

A leaked token can be replaced without new certificates: any change to the file changes it, including a comment line. `console_needs_the_token_of_the_admin_credential` now checks that the old token then gets 401.
