# Conversation lists without calls

## The problem

Every session starts with a conversation list. While 75,000 sessions started, a quarter of the workers' time went to calls,
mostly of those lists. A list asked each conversation's cell for its last message and each peer's cell for its names, and a
last message is usually archived, so those cells asked the archive.

## Options

| Option | Verdict |
|---|---|
| Fetch everything (commit 674529f) | Measured below. |
| A cache in the holder's memory | By reasoning: it is cold after a failover or a start, which is when sessions start together. |
| A replicated cache that only lists fill | By reasoning: at the peak's rates an account gets tens of messages between two sessions, so nearly every entry is stale. |
| The text in each inbox row | By reasoning: a group with 1,024 local members copies it 1,024 times for each send, and rows have no byte limit. |
| One preview for each conversation and cell, brought by notices (commit f0955de) | Chosen. Lists also store what they had to fetch, which covers old data and evictions. |

- A preview of another cell's conversation is tagged with a sequence number and a deletion count, and is used only for a row
  with that number and no later deletion. The row is committed before anything is revealed, so reads never go backward.
- A tombstone must wait for the row too. The record cache lacked that rule, so a stream could show the tombstone from a notice that had
  arrived but was not yet committed, and a list then showed the text. Seed 5265 found it; the first 3,000 seeds did not.
- The cell's own conversations get a preview only when their last record is trimmed, so a local send does no more work.
- A payload of over 512 bytes has no preview. With the default scenario's lengths, a limit of 256 would leave 3.5% of the
  messages without one, and 512 leaves 0.4% (both computed from the distribution).
- A cell keeps 1,280 bytes an account. I first chose 2 KiB, but the one-hour run already moved 2,485 of the 4,096 allowed.
- Names need their own topic, because a direct conversation's home can be the reader's cell, which then gets no notices.

## Measurements

A temporary test on the service's in-memory cluster, in the release profile: 400 accounts in 20 cells, 800 direct conversations
and 70 groups of 8 with random members (5.4 rows a list), and 1,740 sends of a median 60 bytes, all archived before the lists.
Instructions are callgrind's, for all cells together with one replica each, and include the harness. The cells have no feeds.

| | Fetch everything | Previews |
|---|--:|--:|
| Cell calls for a list | 11.05 | 0.03 |
| Archive calls for a list | 3.73 | 0.015 |
| Instructions for a list | 700,000 | 36,700 |
| Checkpoint bytes for an account | 304 | 1,022 |
| Outbox bytes for a send | 215 | 205 |
| Log bytes for a send, in all its cells | 224 | 381 |
| Instructions to apply a send and its notices, on one replica | 12,100 | 14,300 |

The outbox shrinks because a preview replaces the attachment of the same record. The price is in logs, handoffs and memory
([replica-memory.md](replica-memory.md)), and is paid for offline accounts too. At a steady load I expect the two designs to
cost about the same; I did not measure that on a cluster. Previews win because their cost is even, while calls come in bursts.

Applying a send first took 19,100 instructions. Each later change was measured alone:

| Change | Instructions |
|---|--:|
| Compare versions by a preview's first bytes, and do not validate it on loading | 16,600 |
| No prefetch of previews, since a command has about one | 14,300 |
| Four effects inline instead of two, which saves 0.55 allocations | 14,300; reverted |

Starting an event stream from a list's cursor took 6,700 instructions and no call, before and after. Half is the token's SHA-256,
which callgrind runs in software. I changed only the catch-up, which now finds a conversation's last message in its preview.

## Keeping active conversations out of the log

The larger log filled the throttled link of `handoff_sweep.toml` ([handoff-latency.md](handoff-latency.md#the-throttled-successor-measured)).
A tenth of the accounts do 80% of the sending, so most previews are replaced within seconds, unread.

| Option | Verdict |
|---|---|
| Previews only in memory, warmed like posts | By reasoning: offline accounts need them too, so each handoff still moves them all, and a second failover loses them. |
| Defer every preview until its conversation is idle | By reasoning: a single message then costs a second command, and any failover loses it. |
| A rate of previews for each worker | By reasoning: small simulations would never reach the deferred path. |
| Commit the first two, and then only the last | Chosen. |

The old holder commits a deferred preview after the lease has moved, possibly after the message's deletion and an eviction of its
tombstone. So the command names one recipient, and does nothing if that row knows of a later record or deletion. A test restores the deleted text without that rule.
In the same change, a group's text crosses to a satellite once instead of once for each cell, a preview omits another cell's idempotency key, and
notices and closed intents lost a wall-clock time that nothing read (7 bytes each). I did not measure those apart.

A region of 3,000 sessions in 40 cells at the peak's rates, for 50 s; the three builds ran at the same time, once. Each had 23,400 sends.

| MB | 0.3.0 | Every preview logged | Deferred |
|---|--:|--:|--:|
| Written to logs | 30.6 | 44.4 | 33.7 |
| Sent between satellites, without cache warming | 44.3 | 54.2 | 47.3 |
| Cache warming | 0.3 | 3.8 | 3.8 |
| Outbox calls of messages | 4.7 | 5.7 | 4.7 |

That run had almost no handoffs. A new holder starts counting again, so with 40 s leases 45% of the notice commands still began with a preview.
Checkpoints are as large as before.

### What is left of the cost

Each feature switched off alone, in two sets of simultaneous runs on shared cores: `peak.toml` at scale 0.0005 for 80 s, on 32 satellites with four
workers and 80 s leases. Three earlier sets were starved of CPU time by other jobs, broke P5 and are void. Peers' names stayed on.

| | Both on | No previews | Warming only in a tenure's last third |
|---|--:|--:|--:|
| CPU seconds | 141.3, 107.1 | 139.7, 106.6 | 139.3, 106.0 |
| Calls an operation | 0.63 | 0.63 | 0.60 |
| MB written to logs | 117 | 96 | 117 |
| MB between satellites | 125 | 114 | 122 |
| Handoff bytes an account | 1,640 | 1,230 | 1,640 |

So each costs about 1% of the CPU time there, and the guess that they explain much of the 20% that 0.4.0 lost was wrong. A profile of 11 hosts at scale 0.1,
before the deferral, agrees: of 118 us an operation, storing previews took 1.8 and receiving warmed posts 0.1. I kept both.

## What it costs in behaviour

- After a forced recovery, no other cell learns what was lost. A lost group used to vanish from lists, because every list asked.
  Now it stays until a member of that cell opens it. Telling every cell would need a broadcast that nothing else needs.
- `unavailable` rows remain, for long messages and evictions. `unresolved` rows are about intents, and are unaffected.
- A notice of a deletion goes only to those who could read the message. My first version attached the current last message
  to it, so a former member's cell stored a text whose deletion it would never learn of. Such a cell now gets only the count.

## Constants

A speculative archive read of lists and event batches is gone, and an attachment is limited to one event batch. I tried to
remove two more. Without `POLL_TIMEOUT_MARGIN`, a stream reported an unreachable home cell later than its test allows. One
interval in place of the wake batches gives each woken stream its own turn and frame, so I reverted it without a measurement.
