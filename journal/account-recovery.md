# Account recovery

**Problem.** A forgotten password lost the account for good, and its handle stayed taken.

| Option | State an account | Verdict |
|---|---|---|
| Derive a first code from the id key | None | Whoever has the id key, which every backup includes, could take any account through the public API. |
| Return a code with each sign-up | A hash | A sign-up's retry is a sign-in, so each would replace the code, and accounts that discard it would still pay for it. |
| A reset by a session after 72 hours | A time | Whoever holds the only phone for three days takes the account. Not built. |
| **A code on request, stored as a hash** | None, or about 30 bytes | Chosen. |

**A code ends with its password.** Otherwise an intruder who knew the password could create a code, and return after the owner had changed it.
The entry stores a hash of the password's salt, so the existing command needed no change. The cost is that an application must ask for a new code.

**No limit on guesses.** I first planned to share the buckets of failed sign-ins. But the user who needs a recovery has just emptied them, and a stranger can keep
them empty. A code has 128 bits, so a wrong one is refused by a read, before any hashing. The repeat of a recovery must pass that read, so the entry keeps the used code's hash.

**The operators' log** is a stream in the cell of each act's target. One cell for the whole log would have given a total order and a cheaper listing, but a suspension
would then depend on a second cell. An operator's code follows from the command's key, so the log has only a hash of that.
