# Removals in a feed refresh

## The problem

`since` returned only new entries, so an app that refreshed kept showing deleted and blocked posts. The empty refresh is
the most frequent request, and had to stay as cheap as it was.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A removal as a new entry of the ring | Evicts a post for each deletion, breaks the ring's invariant, and an unfollow needs up to 200. |
| A log of removals for each feed | A celebrity's deletion allocates in a million feeds, and the log travels with every handoff. |
| Expire the cursor at each removal | Every follower loads a full page for each deletion, and loses its scroll position. |
| List the posts that remain | Also covers entries that have left the ring, but sends up to 200 ids for each deletion. |
| A digest of the sources in the cursor; on a mismatch, list the hidden entries | Chosen. Nothing is stored. |

The digest is the XOR of a hash of each source's revision and activity. It is kept up to date by the three places that
write a source, and derived when a checkpoint loads. It takes 8 bytes of memory for each feed, with padding.

An empty refresh compares one integer in a struct that it reads anyway, and its reply has one more byte. I did not time it.

## Limits

- A new display name raises the revision too, so it repeats the list once.
- A post that has left the ring is not reported.
- The cursor holds 29 bits of the digest, so one change in 500 million goes unnoticed until the next.
- An older page's `since_cursor` has no digest: a post of the first page may have been removed during paging.

The random model of feeds now also runs an app that only refreshes, and compares what it shows after every step.
