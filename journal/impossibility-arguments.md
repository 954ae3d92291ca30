# The journal's arguments that no fix exists, checked once

A model reviewer checked them by reading only. "Refuted" means that a design exists which the argument does not exclude. [The last section](#what-building-them-showed) says what became of each design.

| Id | Verdict |
|---|---|
| L1 | Holds for a recovery on one surviving host. Refuted for two or more surviving hosts. |
| L2 | Holds with two records of a write. "Needs five voters" is refuted. |
| L3 | Holds for bare sequence numbers. Refuted for account ids (the journal concedes it) and for cursors. |
| L4 | Refuted, except if the earlier recovery's arbiter has lost its disk. |
| W2 | Refuted. The journal has only an aside. |
| W3 | Holds only if sign-ups must work before the lost satellites are retired. Otherwise refuted. |
| W9 | Refuted: both halves are choices of cost and of API. |
| L7 | Holds for posts and messages. Refuted for sign-outs, password changes, blocks and deletions. |

L1 to L4 and L7 are losses after several failures, and W2, W3 and W9 wrong answers, of the [known issues](../docs/known-issues.md). Each heading names the entry with the argument.

## L1 (bugs/lost-voters-that-start-first.md)

The theorem is right: no write is lost only if every serving set meets every recovering set. On three hosts with two lost, nothing better exists,
given that one survivor can be recovered and that one dead host must not stop a restart.

The table of choices omits the rows between "half" and "all hosts". With four hosts and two lost, S has exactly 8 of 16 arbiters, serves, and loses writes, although no
requirement needs that. "Either test can be made to pass, but only by failing the other one's whole class" is too strong.

**Fix:** on four or more hosts, a recovery election without a surviving voter waits for 12 of 16 arbiters (the documented quarter of lost slots), or for the arbiters of all hosts but one.
On three hosts, for 9. One dead host still stops nothing. L1 then needs three quarters lost, or all hosts but one. **Cost:** H4 waits in more cases of several faults, which loses nothing.

## L2 (bugs/two-old-disks.md)

The indistinguishability holds: detection needs a third record before the acknowledgement. Two bad disks at once are also outside the fault model.

"Keeping both needs five voters" is wrong. **Fix:** add one witness without data, which syncs only (lease number, index). Acknowledge once three of the four members have synced. Any three include two data copies.
One failed member delays nothing. A recovery election asks all four, and after two rollbacks one of the other two still has the index, so the cell is `rolled back` instead of reusing the number.
**Cost:** one more frame and sync in each commit round, and the second fastest answer instead of the fastest. That is a fair reason to reject it, but it is a cost.

## L3 (limits-of-unique-ids.md 1, bugs/restore-without-marking.md)

It holds for `after=7` and the next message's number: both runs have equal state, and P2 forbids a gap.

It does not cover opaque values, which need not tell the runs apart at time T. Each run only has to draw fresh randomness. **Fixes:**
- Account ids, the harm that L3 names: the journal admits that random keys work. A wider key is not needed: an account id's block has 64 unused bits (`encrypt_account` stores the value 0). Put there a random nonce of the
  lease that created the account, and compare it where a request names an account. The cost is that cells which render a far account's id must store that nonce, and a direct conversation's id has room for only 12 bits of it.
  The journal's own random skip of indexes removes 19 of 20 cases with no change of format.
- Cursors: include some bits of a random id of the lease that wrote the position, and answer 410 on a mismatch. The cell keeps one entry for each cold start.

## L4 (limits-of-unique-ids.md 3, bugs/recovery-from-before-a-recovery.md)

The argument shows that the recovery from B acts alike in both runs. It does not show that B must select the range that **A** selected. The two have different inputs, because they reach disjoint satellites.
The pigeonhole step covers only ranges by time or chance. Even that row rejects a collision of 1 in 250 in favour of a certain one.

**Fix:** divide the 250 ranges among the 16 arbiters. A recovery takes the next range, above all that it knows of, that belongs to a reachable arbiter, which syncs it first. Recoveries without a common arbiter then never share a range, whatever the clocks.
Arbiter 0 owns range 1, so the usual first recovery still continues at 1,000,000,001. A cell that later learns of a higher range skips again, as it already does, because other cells' versions may be ahead.
**Remains:** the same arbiter on an emptied disk, or no reachable arbiter; select at random then. **Cost:** fewer than 250 recoveries if each is on a minority (at least 15), and another round number in those cases.

## W2 (aside in bugs/unreachable-post-fails-the-feed.md)

The aside shows only that a reader's cell cannot tell, **given** that the deletion is acknowledged before any notice has left. That order is a choice: an account's deletion already waits (`commit_hidden_names`).

**Fix:** acknowledge a post's deletion or takedown only after a second cell in another plane (or the directory shard) has committed it, and let that one deliver the notice if the author's cell has not within a few seconds.
It needs the author's list of follower cells. For few followers, call their cells directly, and answer `outcome_unknown` if that fails.
**Remains:** a reader's cell that is itself cut off from everything. There a cache must expire or show the post, and that is a real impossibility.

## W3 (limits-of-unique-ids.md 4, bugs/handle-had-two-owners.md)

The two runs are indistinguishable, so the shard must either accept a taken handle or refuse all. The step that fails is "retiring them repeats the statement". `recover` lets the lost satellites return ("start them again on any disk"),
and then the handle has two **live** owners. After `retire`, the first account can never return.

**Fix:** gate unknown handles on the condition that already gates new cells (`is_complete` in `directory/registration.rs`): all satellites but one have answered or are retired. Let `recover` offer to retire the silent ones, as `--plane` does.
**Cost:** one more operator step before sign-ups. **Remains:** a destroyed account's handle becomes free, which nothing can prevent.

For a deleted account's handle the journal gives no argument. `Account::from_deletion` drops the handle, and `list_claimed_handles` omits the account. **Fix:** keep a keyed hash of the handle in the deleted account, and register that.

## W9 (blocks-and-requests.md)

- **Member list.** It is true that the group's cell must answer alike in both runs, and that the adder must read the addition back. It need not answer "member". **Fix:** add `pending: true` to the list entry and to the record while the account is in
  `unconfirmed_members`. That is true in both runs. Only released apps, which ignore the field, still show a member.
- **Unread count.** "Fail, omit or count" holds only because the notice omits the senders, which the journal rejects for its bytes. The reader's cell learns of each record from the group's cell, so nothing is hidden from it in principle.
  **Fix:** notices and views name the senders of their range, at least for recipients whose cell has asked because they have a block with a member. For the rest (a block made during the outage), return the row as `unresolved`, which exists.

## L7 (standby-copies.md, forced-recovery.md)

It holds for writes that are acknowledged by two satellites of one plane: if both are destroyed, no survivor has the write. It is the price of that rule, however, and not of the recovery.
The journal rejects a synchronous copy in another plane for the latency of **all** writes, and does not consider it for a class.

**Fix:** a sign-out, password change, account recovery, block, deletion, takedown or suspension flushes the standby feed at once, and is acknowledged after its receipt (`outcome_unknown` after 1.8 s). They are rare, and it costs one round trip between planes.
A lost plane then loses none of them. Also, for a block of a far account, the other cell usually has a surviving copy, which the reconciliation **lifts** (`BlockQuery`). The recovered cell could adopt a copy whose version lies in its skipped range instead.
**Remains:** the loss of the voters and the standby together.

## What building them showed

| Id | Result |
|---|---|
| L1 | [Built](bugs/lost-voters-that-start-first.md#a-larger-quorum-on-four-or-more-hosts) for four or more hosts. Nine arbiters on three hosts would add no safe case of lost hosts. |
| L2 | Not built, for its cost in every commit. |
| L3 | Not built; see below. |
| L4 | Built, and discarded; see below. |
| L5 | [Built](bugs/write-was-only-on-one-host.md#a-late-or-failed-follower) for three or more hosts. It had no entry above. |
| L7 | [Built](bugs/lost-plane-revived-tokens.md), but without `outcome_unknown`, which would let one standby's crash fail writes. A recovered cell adopts no block from another cell. |
| W2 | Not built; see below. |
| W3 | [Built](bugs/handle-had-two-owners.md#a-handle-in-an-unreachable-cell) for unreachable cells. `recover` retires nothing by itself. The attempt for deleted accounts failed. |
| W9 | Not built. `pending` is a new field of the API, which released apps ignore, and the senders of a range change the format of every notice. Neither is impossible. |

**L4 loses acknowledged writes as designed.** The prototype took the next range that belongs to an arbiter which had answered. It passed `reaches_no_satellite`, with the ranges 1 and 2.
With the two sets of satellites exchanged, the first recovery took range 2 and the second range 1. The range is the major part of the lease number, so the first recovery's voters then overwrote the second when they returned.
Today both have the same range, and the time orders them. `order_of_two_recoveries_does_not_depend_on_their_arbiters` now guards that.

The lease number could keep the count and the time, and the arbiters could store the range beside it. But the range is also the major part of the versions that other cells and the archive compare, so they would ignore the later recovery
until it had learnt of the earlier one, which by assumption it cannot. Ids need ranges that differ, and versions need ranges that rise. A fix must separate the two in every stored version, and it still gives up the promised 1,000,000,001.

**L3.** The nonce must be wherever an id is rendered or compared: in each record's sender, member, follow, block, notice and archived record, which all store only the cell and the index.
A direct conversation's id has room for 12 bits of it. The random skip needs no format, but repeats an id after 1 in 20 restores, so it closes nothing. Neither was tried.

**W2.** A reply that waits for the outbox would take up to 1.1 s: a tick of the sender, one of the receiver, and a round trip. It must give up for a follower's cell that is down, or that single fault would fail deletions,
and a holder that is cut off from the other cells looks the same. So it would close only the case in which two voters fail within 400 ms of the acknowledgement. The relay in another plane closes more, but needs a copy of the follower cells. Neither was tried.
