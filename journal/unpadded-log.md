# A log without padding

## Problem

The log took 10-15 KB an account, of which checkpoints were 4.3-5. Each batch was [padded to 4 KiB](disk-cost.md), because a torn write of a shared block could
destroy a synced batch. A light satellite's batches are far smaller than that.

## Options

| Option | Judgement |
|---|---|
| More checkpoints | Reaching 7 KB would take one every 40 s: an estimated 450 MB/s and 1.2 cores at a tenth of the peak. |
| Rewrite each sealed segment without its padding | It reads and writes everything again, and a renamed file would restart the timer of deleted text. |
| Whole blocks at their position, and the partial one in two further blocks in turn | Two requests whenever a batch completes a block |
| The tail in turn at its position and in one copy | Chosen. A commit is still one write and one sync. |

The copy has 16 KiB. A batch that does not fit, or whose padding would be under an eighth of it, is padded as before. Small batches are written one and a half times on
average, but the file grows more slowly, and so needs fewer zeros. The copy is in the segment, so a purge deletes it and a backup has it.
The verifier reads the copy before the rest, because the writer may be alternating meanwhile.

The test that no write touches a synced block no longer applied. Its replacement garbles, keeps or reverts each block that a write has changed, and requires every earlier batch.

## Retention

A tombstone is written when a cell leaves, and kept its segment and all later ones until the log was three times its live size. Groups are now also asked to checkpoint
when they retain at most half as much as the oldest segment holds. The general limit is twice the live size, and a segment is an eighth of it instead of a quarter.

## Results

| Measurement | Before | After |
|---|--:|--:|
| 600 batches of 500 bytes, on disk | 2.4 MB (computed) | under 0.5 MB (a test) |
| 80,000 accounts on 32 satellites with leases of 25 s, after 50 s | 566, 586, 567 MB | 449 MB |

The second row has both changes; I did not measure them apart. Later runs of that cluster ended with 6.4-6.7 KB an account. Its replicas live a third as long as the fleet's,
and so collect fewer entries. The fleet of 800,000 accounts, on a quiet 32-core machine, had 6.4 KB an account after 80 s, in one run.
That is one lease. Its entries accumulate for three, so a longer run will have more.
