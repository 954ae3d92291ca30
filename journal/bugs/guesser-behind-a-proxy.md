# A guesser locked out everybody behind the same proxy

K26. Found by a model reviewer by reading. **Partly open.**

**Cause.** The proxy's address was the source of every sign-in.

**Fix.** For a peer that `--trusted-proxy` names, the source is the last address of `X-Forwarded-For`. At first every peer on loopback was trusted. A model reviewer
saw that nginx passes the user's own header on by default, so a guesser could choose its source. A terminal cannot tell who wrote the header, so the operator must say.

**Test.** `only_a_trusted_proxy_names_the_source_of_a_sign_in`.

**Open.** Behind any other proxy, the owner and the guesser are one source. A guesser with several sources still throttles those that have never signed in.
`guesser_behind_the_same_proxy_does_not_lock_the_owner_out` is expected to fail.

**Why no fix exists.** In both cases the guesser can send the owner's very request, except that it must guess the password.

1. Suppose that the owner's request succeeds after any number of wrong guesses.
2. The cluster cannot tell that request from a correct guess, so a correct guess also succeeds after any number of wrong ones.
3. Then every other reply, 429 included, proves a guess wrong. Guesses have no limit, although 0.4.0 promises one.

A delay instead of 429 changes nothing, because guesses can wait in parallel, and a queue is a lockout. A credential of the device would break the premise, but released apps send none, and a new device has none.

A second model looked for a way around the proof. These were rejected by reasoning:

| Option | Why it fails |
|---|---|
| A bucket for each `X-Forwarded-For` or `User-Agent` of an untrusted peer | The guesser chooses both, and gets 100 guesses from one source instead of the promised 10. |
| Such a bucket only for values that have signed in before | A guesser who knows one gets 10 more guesses, and locks the owner out again. Whether a reply is 401 or 429 also reveals the owner's address. |
| A throttled source gets 429 only for a wrong password | That passes the test, and is step 3: guesses have no limit. |

One case did have a fix: [a trusted proxy that adds the user's port](forwarded-address-with-a-port.md).
