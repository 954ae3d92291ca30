# Restoring a backup, and restarting hosts in turn

## Problem

A restored cell continues from its old counters. Feed and inbox positions, account indexes, post and message sequence numbers and group
numbers are all dense, so the lost ones are assigned again. Satellites already refused a cursor that is ahead of the state, but that
lasts only until the state passes it. After that, by reading the code: an old cursor skips new items, `after=7` skips another message
7, and the id of a lost account names whoever signs up next in that cell.

## Options (reasoned; only the last was built)

| Option | Fixes | Cost |
|---|---|---|
| A generation in cursors only | Cursors | Ids and `after=` still give wrong answers |
| Jump every counter at a restore | Everything | Breaks consecutive sequence numbers and the dense account table |
| A new id key | Everything | Every token dies. Estimate: 280,000 sessions at 30 ms of Argon2 are 2.3 core-hours on the busiest satellite. |
| A generation in every id and cursor, but not in session ids | Everything; a token's secret already tells a reassigned session apart | Ids that were in the backup change too, so saved links break |

The generation is XORed into the encrypted block, so ids stay 16 bytes and no stored state changes. It is a timestamp, because a counter
kept in the backup repeats when the same backup is restored twice. Earlier generations therefore cannot be listed, and a restored
cluster answers 410 instead of 400 to every well-formed cursor that it cannot decrypt. The test restores one backup twice, and each time
writes past the old positions.

A rolled-back cluster looks healthy from inside, so the operator must run `zimra mark-restored`. Hosts that disagree about the generation
make `zimra status` unhealthy, and since the review (review.md) they refuse each other's connections.

## Found on the way

- **Status was healthy too early.** The rolling restart test passed at once, but only because its shards catch up in milliseconds. Status
  listed voters by satellite, so a restarted satellite counted as soon as it answered. The holder now reports it until its new replica has
  replaced the old one. The first fix missed the round trip between the first heartbeat and the first answer; its test caught that.
- **`zimra recover` timed out in 3 of 8 runs of its test.** A holder without a quorum loses its read lease before it resigns, and ignored
  the one request that arrived in between. The command now repeats it.
