# A guesser locked out everybody behind the same proxy

K26. Found by a model reviewer by reading. **Partly open.**

**Cause.** The proxy's address was the source of every sign-in.

**Fix.** For a peer that `--trusted-proxy` names, the source is the last address of `X-Forwarded-For`. At first every peer on loopback was trusted. A model reviewer
saw that nginx passes the user's own header on by default, so a guesser could choose its source. A terminal cannot tell who wrote the header, so the operator must say.

**Test.** `only_a_trusted_proxy_names_the_source_of_a_sign_in`.

**Open.** Behind any other proxy, the owner and the guesser are one source. A guesser with several sources
still throttles those that have never signed in. In both cases the owner's request differs from a guess only in its verdict. If a correct password were
accepted while wrong ones get 429, that reply would be the verdict, and guesses would have no limit. So a fix needs more information: a credential
of the device, which is a new feature. `guesser_behind_the_same_proxy_does_not_lock_the_owner_out` is expected to fail.
