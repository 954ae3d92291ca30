# Closing review

The reviewer is a model that wrote none of the code. It read the non-test source of the satellite, client, terminal and
command line, and most of the simulator, history checker, orbit model and console. It did not read the load generator or
the web pages, and read only the tests that it changed. A duplicate finder and searches for unused dependencies,
needless `pub`, long functions and vocabulary covered every crate.

## Bugs

| Bug | Fix |
|---|---|
| After a forced recovery lost a post, every feed page that listed it returned 500 | The page omits it |
| After a forced recovery lost a deletion, an event stream fetched one page without end and delivered nothing | A page read after the inbox's deletion count is accepted |
| The retry of an archived reply searched the parent's archive too, and timed out without a fault | A notice that the outbox has settled is not delivered again |
| That fix alone let an author miss a reply whose link was delivered but pending | A reply list first appends its reader's pending links |
| A key lookup waited for a dead archive holder before it asked the third | It asks all three at once |
| The retry of an archived write had no receipt | It has the receipt of its own commit, like any other retry |
| A corrupt archive store whose directory was deleted could not be reset until a restart | The rename is skipped |
| Satellites with different restore generations replicated to each other | The hello carries the generation |

All but the key lookup have a test. The five service tests fail with their fixes reverted.

Not fixed:

- Replay treats an undecodable checkpoint as damage. A format change that does not raise the directory's version would
  therefore discard every replica. Only the compatibility test guards against that.

## The simulator's narrowed checks

| Exemption | Verdict |
|---|---|
| An archived reply's retry may time out | It hid the defect above, and covered every reply on the full constellation. Removed. |
| `outcome_unknown` for a refusable write during a fault | The reason is sound, but every send is refusable, so failover time was never checked for sends. A send, reply or follow is now exempt only if the run revoked a permission that it needs, or it reuses a key. |
| A rate-limited resend is `outcome_unknown` | Sound, since an earlier attempt may have run. But `rate_limited` was accepted for any request in any seed; now only for writes under the low limit. |
| With duplicated frames, only a stream's refusals are final | Sound. The transport resends only frames that were incomplete. |
| Password operations get 8 s | Sound. They queue for a hashing thread, and the limit is documented. |

| Product, with the stricter checks | Failed seeds |
|---|---|
| Without the service fixes | 11 of 6,000 |
| With all but the key lookup | 6 of 6,000 |
| With all | 0 of 6,000 |

Four of the 11 and one of the 6 were the reviewer's mistake: its first check forgot that a reused key is refused too.
The last row is weaker evidence than it looks, because any change reshuffles a seed's run, and it includes other
authors' commits. Of the other five failures in the second row, two had a dead archive holder and a text key, and a
third had a text key. One was a title change that met two handoffs, each of which restarts it; nothing was changed for
that. One was `cursor_expired` in a run with 482 posts, probably a correct answer that the simulator does not expect.
Those two kinds can recur, and no exemption was added for them.

## Documented limits

| Limit | Verdict |
|---|---|
| Posts restored by a re-follow do not arrive through `since` | Fixed later; see feed-design.md. |
| One unavailable cell fails a list page and stops an event stream | Fixed later; see inbox-and-events.md. |
| A refused key stays refused for 10 minutes | Kept. A repeat returns the first result, and the error says to use a new key. |
| Handshakes between satellites have no emulated delay | Kept, and now in the docs. |

## Duplicates

The finder reported 99 pairs. The 60 that it listed were nearly all struct or route declarations of equal shape. Reading
found the real ones, each too short for it: truncated SHA-256 (6 copies), Fibonacci hashing (4), account key packing (3),
prefix decoding (3), and two each of cursor decryption, bearer parsing, the descriptor limit and the conversion to
`outcome_unknown`. Five dependency entries went with them.

Left apart: the backoffs and pacers, whose rules differ and whose common part is one line. `parking_lot` would remove
the handling of poisoned locks, but changes the hot mailbox and was not measured. Both the engine and the core move a
directory shard's lease off a draining satellite.

## Interface check

A script made 187 checks of the specified commands, routes, fields, defaults and limits against `zimra up`, a second
terminal and three loopback hosts. None failed. The receipt above was the one mismatch, and was found by reading.

## The load generator and the web pages

A later review, by a model that wrote neither, asked of each check whether it can pass without evidence.

| Finding | Action |
|---|---|
| A latency target without samples passed, so a run without any handoff or delivery met them all | The run fails if it lacks the samples that its load and duration imply |
| A fault excused every operation that overlapped it, which preferred the slowest | Only an operation's first second counts |
| A failed final read of a follower's feed was skipped | It is repeated, and then an error |
| With skewed clocks, a release was paired with the lease after next | Pairs follow lease numbers |
| The web client showed a deleted message again if its page arrived after the deletion | Fixed, with a browser test |

Left, and to be kept in mind when reading a report:

- The first second of any fault counts as disturbed worldwide. The `.all` distributions include it.
- `handoffs.bytes_per_account` counts checkpoints, not log entries or cache warming.
- A fault that cannot be injected is only a warning, so a random kill can satisfy `faults.kill.total`.
- `faults.stale_owner_writes` counts writes that started then, not ones that the stale owner received.

`systemd-analyze verify` accepts the documented unit. Of 67 variants of a profile, a hosts file and a scenario
(line endings, byte order marks, spacing, quoting), 54 gave the same result and 12 an error that names the cause.
The last, an empty profile, is the `dev` profile. For the scenario, only loading was compared.

## The changes since 0.1.0

A model that wrote none of them read the changes to replication, the core, the node, transport, storage, the client,
the command line, the simulator, the history checker and the load generator. Of the service and the cell state it
read only the paths of a send and a post, and the changed tests. It ran no scenario.

| Subject | Verdict |
|---|---|
| Votes before a sync | **Broke P4.** While holder A is paused, B and C elect without a sync, and restart, C on an empty disk. A appends B's promotion, which cannot commit. B took itself for a voter, stopped skipping terms, and recovered under the same lease number. Now only a committed promotion ends the skipping. A directed test failed before; the seeds and the model check had passed. |
| `LeaseQuery`, `LeaseEnded` | Sound. Only the satellite that led a term is asked, and a lease never resumes. |
| The transfer's repeated tail | Sound. It is a duplicate append, which the network could also produce. |
| Refusals that say that nothing was written | Sound, backup calls included: after admission, a write's retry signal becomes `outcome_unknown`. A stored refusal is final only while it is among its cell's newest 1,024. |
| The client-writer thread | Sound. There is one lock a socket, and deferred bytes are encrypted first under it. |
| Deferred replies; both `unsafe` blocks | Sound. |
| The grace period | Safe, since it only lengthens promises. On a starved machine it adds up to 4 s to a failover. The simulator never sets it. |

| Changed test | Verdict |
|---|---|
| One worker in `stale_owner.toml` | Weaker: the profile has four, and a run with four had missed the stall target. Restored. |
| A reconnect's generator lag is exempt from its target | Reasonable, since latency still includes it, but nothing bounded it. `overload.toml` now requires 1 s at p99, a bound chosen without a measurement. |
| A roaming user's route is subtracted | Accepted, since the route alone exceeds the target. No metric had the whole latency; `.all` does again. |
| The celebrity is in Tahiti | Accepted: from Lima the median route was below the required 80 ms. Its owner probably carries less other load. |
| `sweep_s = 64` in `busiest_satellite.toml` | Accepted. Handoffs are slower, but one satellite must now hold all 1,400 cells. |
| The injector waits for a restarted voter's replacement | Accepted. Until then another fault is a second one, and overlapping seeds still inject it. |
| Cool-down, isolated generators, spread polls, repeated final reads | Accepted. Each removes an effect of the tool, and drops no sample. |
| A displaced post is late rather than a backward read; a new follow may repeat a post | Accepted. The first still fails the run; the second comes with a stricter rule for `since`. |
| Twice the hedges of a slow satellite; twice the unsettled outbox entries | Accepted. Each follows a deliberate change of an interval, and guards no promise. |
| `all_faults.toml`'s load, required sample counts, open intents, read positions | Stricter. |

The duplicate finder reported five pairs in the changed code, all of equal shape only. Reading found one buffer that
was reserved twice. Resignation moved out of `leader.rs` and `follower.rs` into its own file.
