# A guesser locked out everybody behind the same proxy

K26. Found by a model reviewer by reading. **Partly open.**

**Cause.** The proxy's address was the source of every sign-in.

**Fix.** For a peer on loopback, the source is the last address of `X-Forwarded-For`. Trusting other peers would let one guesser pose as many sources.
Through a proxy that passes the header on unchanged a guesser can do that, and is then bounded by the account's shared bucket.

**Test.** `wrong_passwords_through_a_local_proxy_do_not_lock_its_other_users_out`.

**Open.** Behind a proxy on another machine, or one that sends no such header, the owner and the guesser are one source. A guesser with several sources
still throttles those that have never signed in. In both cases the owner's request differs from a guess only in its verdict. If a correct password were
accepted while wrong ones get 429, that reply would be the verdict, and guesses would have no limit. So a fix needs more information: a list of trusted
proxies, or a credential of the device. Both are new features. `guesser_behind_the_same_proxy_does_not_lock_the_owner_out` is expected to fail.
