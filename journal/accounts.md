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

With one bucket, ten wrong passwords from anywhere locked the owner out. Letting a correct password through an
empty bucket would end the throttling, since the answer reveals the verdict. So the owner must differ by something else:

| Option | Verdict |
|---|---|
| A bucket for each source | An IPv6 guesser, or anyone with a terminal's credential, has unlimited sources. |
| A device token from an earlier sign-in | Needs a change of every app, and does not help a new device. |
| Known sources exempt, one bucket for all others | Ten guesses still lock out a new device. |
| A bucket for each source, and one of ten bursts for all unknown sources | Chosen. One guesser locks out nobody else. Of 30 guessers' 360 attempts, about 100 got a verdict. The lasting rate of unknown sources is as before. |

A guesser at the owner's own address still locks the owner out. By its encoding, a known source adds about 10 bytes.

## Sign-ups of a terminal

The bucket was a worker's, so each worker and each satellite granted its own burst. Sharing it within a satellite
would still grant one for each handoff. A replicated bucket in the directory would add a commit. Now three fixed
satellites each count in memory and the first answer decides, which adds one round trip to a sign-up.

## Unicode forms

New hashes are of the NFC form. A stored hash does not say which form it has, so a check tries NFC, the text as sent,
and NFD, skipping equal ones: one hash for ASCII, and up to three otherwise, for one token. An old password in a mixed
form matches only as it was typed, until it is changed.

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
