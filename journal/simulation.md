# Simulation

## Problem

Each crate had tests against a substitute for its neighbours: the service against a test host, the engine
against a log of numbers. The node core that joins them had 11 unit tests. A few dozen real-process tests
cannot stop a satellite between two particular frames.

## Design

| Decision | Alternative | Why |
|---|---|---|
| Clients and fault injectors are async tasks, polled after every event | A fault plan with fixed times | A joint configuration lasts about 7 ms. A task that awaits the step injects before the next event. |
| Steps are inferred from replica status after each log write | Hooks in the engine | The product needed only three read-only methods on `NodeCore`. |
| Durability is checked by finding a tag of the text in synced records | Trusting the receipt | The receipt comes from the code under test. |
| 30% of seeds use all 1,584 satellites, started on first use | Only `dev` | With 8 slots a plane, four routing guesses cover half of the plane by luck. |
| Regression tests name no seed | Keeping failing seeds | Any product change reshuffles a seed's run. |

A seed costs 0.22-0.33 CPU-seconds with overflow checks and debug assertions on, on a loaded machine, for
about 50,000 events, 900 operations, 27 leases and 9 faults.

## Product bugs

1. **A refused write was stored** (3 of the first 100 seeds). The core resends a call after 150 ms. The resend
   got `blocked` or `not_found`, the client was told so, and a delayed copy arrived after an unblock.
   Turning every refusal after a timeout into `outcome_unknown` was rejected: a slow handler always times
   out once, so a roaming user would never see a 403. Now replies count the attempts that they answer, and a
   write's refusal is returned only when all are refused. The audit found the same bug for sends and stores
   those refusals in the stream; the counting also covers follows and group changes.
2. **An answer was dropped during a backoff** (5 of 3,000 seeds passed once it was fixed; none had a fault).
   A slow handler caused a resend to a satellite without the cell. While the caller backed off from that
   `NotHolder`, the real answer found no receiver, so a 500 ms request ran again until its 1.8 s timeout.
   A call now keeps its answer.
3. **A new cell did not survive one empty disk, first way** (1 of 1,000). Its creator filled the position of a
   paused satellite with a placeholder voter. A recovery election then counted that satellite, which never had
   the cell, as a second bad disk. The directory had the claim, so nobody could sign up there again.
   Placeholders are now used only after a forced recovery.
4. **The same, second way** (2 of 3,000). A first learner restarted before it saw its promotion, found a
   one-voter group on its disk, and replaced it with a tombstone that knew nothing. The tombstone now keeps
   the replica's position.

The fix of bug 1 caused two regressions, which the simulator also found. Attempts in flight behind a slow
refusal ran the handler again and exceeded the timeout (1 of 2,400); the holder now answers them from memory.
A refused read waited for an attempt that a dead satellite had received (1 of 1,200); only writes wait now.

No seed found a lost, duplicated or reordered acknowledged write, a stale read, or unequal replicas.

## Checks that were wrong

- "A worker without replicas has no timer" failed every seed, because the post cache expires over 3 minutes.
  The check now requires a sleep of at least 10 s.
- The history checker reported a backward read for follow, unfollow, refresh, follow (3 of 1,000). The restored
  posts lie behind that device's cursor. Inserting them again would duplicate them for other devices, and a
  position cursor cannot satisfy both. The checker now requires them only in views that begin later. Its author
  reviewed that change and narrowed it. The behaviour is documented.
- Password changes have an 8 s timeout by design, so the 2 s limit failed them. They are checked against 9 s.
- "No retry signal without a fault" is stricter than P5, and has three exemptions. A rate-limited resend is
  reported as `outcome_unknown`. So is a refusable write while a fault may hold a copy of it. So is the retry of an
  archived reply on the longest routes (2 of 1,200), which by reading the code makes up to eight sequential
  round trips. Returning the record with the archive's key lookup would save two; that was not done.
- Frame duplication exceeds what TCP does. In those seeds only a stream's stored refusals count as final.
- Twice the injector damaged a second disk before the first was repaired: once during an uncommitted membership
  change, once in a cell that was claimed but not active. The cell stayed unavailable, as documented.

## What did not work

- Directed simulations for bugs 1 and 2 still passed with the fixes reverted. Tests that feed answers to a
  single core replaced them.
- With ordinary seeds, catching "accept an old lease" took up to 382 seeds. Restricting the fault kinds was not
  enough: "vote from an old disk" still took 446. Both need a lagging follower. With 10% loss, short faults and
  more writes, all six defects are caught within 8 seeds, in 1.8 s together.

## Sweeps of 100,000 seeds

| Build | Seeds run | Failed |
|---|--:|--:|
| 753dd00 | about 12,000, then the process died | 9 |
| With key lookups at all three archive holders | 30,100 | 7 |
| With the four changes below, before rebasing | 94,000 | 5 |
| b661e7f: the same, rebased onto a new host assignment and request timeout | 100,000 | 15 |
| 41c7415: with those 15 fixed | over 47,000; stopped after 15,000 core-seconds | 1 |

No sweep found a safety violation.

### Changed

- **Archive repair waited for a dead peer** (seed 11360 of the first sweep). It asked the peers in turn, with a
  5 s timeout. Key lookups need two current copies, so writes with text keys failed meanwhile. Repair now asks
  both and continues with the first that has a batch. The regression test fails without the change.
- **The simulator leaked every run**, through a reference cycle between it and its sessions. The first guess for
  the dead sweep was one seed with unbounded memory, but no process of 20 seeds exceeded 2 GB, while one long
  process grew steadily to 6 GB. The kernel had counted one out-of-memory kill.
- **`cursor_expired` counted as unexpected** (6 of the first 16 failures), although it is documented and the two
  seeds examined had over 500 acknowledgements of posts. It is now accepted only if the reader's next newest
  page shows 200 entries after the cursor.
- **`Copying` was hit 4 times in 200 seeds**, because a small checkpoint fits one frame. A lower staging rate
  would have delayed handoffs too. Half of the simulated workers now send one part per turn: 108 hits in 200.

### The last 15 failures

- **Far requests** (9 seeds): see [far-requests.md](far-requests.md). They include the two undiagnosed ones, whose
  traces show a long outage of a scheduled voter and of an archive holder.
- **Two voters on one host** (3). In seed 20886 the voters went from 10, 11, 23 through 10, 16, 23 to 16, 23, 26, and
  the loss of 10's host also silenced 16. The engine now knows the hosts, and a new voter replaces the one on its
  own host. If that is the holder, no such step exists, because a transfer needs both as voters. The planner then
  sends the lease through the second voter. Skipping that owner in the schedule would not have covered placements
  around a failure. No seed of 20,000 failed when those with three hosts and one fault at a time were limited to
  host losses during handoffs.
- **The injector** (2) stopped a second voter while a restarted one's old replica was still an outgoing voter. That
  is two faults. It now waits until that one change is committed, and still strikes every other joint configuration.
- **A retired replica remained** (1). By reasoning, a delayed append bound it after its satellite had acknowledged the
  resignation, and heartbeats for another group kept the promise alive; a directed test builds that state. Letting
  it time out would break a promise, since it may have been promoted unawares. It asks its holder instead.

The next sweep's failure was seed 47338. A key lookup found a bit flip that had been injected 11 s earlier, while a
second archive holder was cut off. The repair took one round trip, but the lookup waited only for the holder that was
cut off. It now asks a holder again after a refusal, and that write succeeds in 1.1 s. With that, at 71f0d74, all
100,000 seeds passed.

The first version of refusing work by heartbeat delay failed 8 of about 14,000 seeds: responses that a pause or a
throttled link had held back made a healthy worker answer `overloaded`. They now count as one sample, and a
drained queue clears the samples.

A profile of the simulator is flat, with no symbol above 7%. jemalloc saved 8% in one run of 60 seeds, which was
not worth a C build in its tests. Skipping the seeds that cannot show a given class saved 90%.
