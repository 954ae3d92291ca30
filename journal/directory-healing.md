# Directory shards never replaced a voter

**Found by** a model tester on real processes: one voter was lost, a second restarted 90 s later, and the shard's sign-ins stopped for good. A fleet loses a fifth
of its satellites a year, so each of 16 shards would lose a voter within about two years. The three voters were also neighbours in one plane.

**Cause.** The engine pinned a shard to three satellites. Substitutes existed only after a forced recovery, and were not replaced either.

**Fix.** A shard is an ordinary group. Its holder computes a placement, and the engine's special cases for it are deleted, except for the first election.

| Question | Options | Choice |
|---|---|---|
| Where can it go? | 16 fixed candidates; all satellites in an order | All. Sixteen neighbours are 1% of the fleet, and can all be lost while far less than a quarter is vacant. |
| Does it move back? | Always to the first usable candidates; never | Only from beyond the first 16. Always would copy the shard twice for each outage. Never would leave it where each caller needs many rounds to find it. |
| How does the holder learn who is alive? | The engine's suspicion, as for cells; queries | Queries. Suspicion tries one vacant satellite per 0.7 s, and takes three on one host for a lost host. A cell's schedule moves on, but a shard would retry the same three for ever. |
| When? | At once, as a cell; after 60 s; after 10 s | 10 s. A restart then copies nothing, and the simulator's longest faults still cause replacements. This was reasoned, not measured. |
| How do callers find it? | Guess in order; a gossiped table; queries | Queries. A guess of a vacant slot costs 220 ms and a round trip, so four use up a request. One round asks 16. |
| What prevents a second history? | A flag that only a new cluster has; witnesses | Witnesses. A refilled slot starts from the same files as a new cluster's, so nothing local could carry the flag. |

**One history.** The first election needs all of 128 witnesses and 16 arbiters, and fails if one knows of a commit. The near candidates are now the first witnesses, and the holder
rewrites their tombstones every 10 s. Up to 131 satellites, every satellite is a witness. In a larger fleet a second history needs all of about 145 particular satellites to be on
empty disks at once, with no voter among them and before the holder reaches one. Asking all 1,584 would close that, for 76,000 connections at each cluster's creation.

**Wrong guesses.**

- The first version transferred the lease when the best three voters excluded the holder. The successor then waited its own 10 s for the lost voter: healing took 21 s. The holder now replaces that voter first.
- I expected the move to three planes to leave a failover's latency alone. In `dev`, a call that began up to 60 ms later than 420 ms after the crash was answered 90-130 ms after the election, against a limit of 90. The copy of a call that
  a second voter gets now also asks it for the election's result, and a shard gets that copy at any distance.
- A founder on an empty disk would have taken an outdated tombstone's history as its own, and then passed for a good disk. It now keeps only the term.
- `ForceRecovery` first created the empty replica of a shard that had none. The command repeats that request, so one that arrived after the shard had left the satellite would have started an empty history. It is a request of its own.

**Cost.** A commit or read of a shard takes a round trip between planes. A holder sends 13 small messages every 10 s. With the first 48 of 1,584 candidates vacant, a caller's
search took three requests with windows of 16, and takes two with further windows of 64.

**Tests.** `directory_healing` in `zimra-sim`, the end-state check of every seed, `random_faults_preserve_a_fixed_group` in `zimra-replication`, and `lost_voters` on real processes.
