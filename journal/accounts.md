# Accounts, passwords and sessions

## The problem

Any handler may run twice, late, or only in part, and volatile state is lost at every handoff: each
10 s in the `dev` profile. A sign-up also spans two replication groups, the cell and a directory
shard. The alternatives below were rejected by reasoning; only the chosen designs were built.

## Sign-up

The order is: hash, commit the account, claim the handle, open a session. Claiming first would let
an interruption leave a handle that names no account, which needs an expiring reservation and so a
clock. In the chosen order, an interruption or a lost race leaves an unreachable account of about
80 bytes (estimated), which is not reclaimed. A retry is a sign-in to the handle's owner, so it needs
no idempotency record.

## Failed logins

| Option | Verdict |
|---|---|
| A volatile bucket on the holder | Every handoff grants a new burst: ten times the configured rate in `dev`. |
| Take a token before hashing, return it on success | Eleven concurrent correct sign-ins would be refused. |
| Check before hashing, take a token after a failure | Parallel guesses all pass the check. |
| A replicated bucket, checked again when the verdict commits | Chosen. Of 25 parallel wrong guesses, 10 got an answer and 15 a 429, and a handoff granted no more. |

Two other requests test a password, and take tokens from the same bucket: a sign-up with a taken
handle, and a password change that reuses an idempotency key. I missed the second at first. The
first has a side effect: the losers of a race for a handle could empty the bucket before the winner
has a session, so an account's first session is exempt.

Anyone who knows a handle can keep its bucket empty, and so block its sign-ins and password changes.
Open sessions keep working.

## Late copies of writes

An account remembers 12-byte fingerprints of its last 64 writes that append no record. A copy that
arrives after 64 later ones is applied again. A fast hash of a new password would undo Argon2id, so
a password change derives its salt from the idempotency key and fingerprints the Argon2id output.

## Write rate

The limit on writes is volatile, so that it adds nothing to a send's commit. A handoff therefore
grants a new burst: 500 writes per 80 s on top of 50 a second. Revocation is exempt, or a stolen
token could prevent it.

## Measurements

An imported account with one session takes 55 bytes in a checkpoint
(`cargo bench -p zimra-social --bench messaging`). By its encoding, a password adds 52.

Through HTTP on the `dev` profile, with Argon2id at 19 MiB and two passes, in one run on a shared
32-core AMD EPYC machine with a load average of 50 to 70:

| Request | Samples | Median | Maximum |
|---|---|---|---|
| First sign-up of a cell, which creates it | 4 | 353 ms | 427 ms |
| Later sign-up | 20 | 104 ms | 175 ms |
| Sign-in | 20 | 99 ms | 104 ms |

Sixteen clients signed up 1,020 accounts in 10.2 s with no error.
