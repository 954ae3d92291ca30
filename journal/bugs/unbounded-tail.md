# Each handoff suspended archiving, and nothing bounded the tail (stress-4)

**Found by** a model tester of heavy use.

**Symptom.** Sixteen accounts posted 16 KiB texts within their rate limit. After 130 s, 953 MiB were not archived, and the satellites had 9.8 GiB of memory.

**Cause.** A batch followed the previous one only through a continuation in the holder's memory. After a handoff or an error, the next began
up to 15 s later. No limit refused a write for the size of the tail.

**Fix.** A tail above 8 MiB is inspected at the start of a lease and at every tick. A partition refuses messages and posts at 192 MiB, and
every write of its accounts at 256 MiB. The limits were first 64 and 128 MiB. The script of storage-6, which expects 175 MB of sends to succeed
although the archive's disks are full, was then refused after about 100 MB, so they were raised.

The first check is in `append_record`, not in the core's `has_write_capacity`. That sees only the clients of the cell itself, so senders in other cells
could still fill a conversation's tail. It would also refuse sign-outs, blocks and deletions as early as posts, and for all partitions of the cell.
Replies and group changes from other cells were [refused only later](remote-writes-grew-a-full-tail.md).

In a run of 330 s with the same load, at most 12 MiB were unarchived. Memory rose to about 2.2 GiB and stayed there, which matches 32 post caches of 64 MiB.

**Cost.** While two archive holders are down, a busy partition stops accepting messages and posts, where it used to grow. The refusal reaches
the client as `outcome_unknown`, like every retry signal from inside a write's handler.

**Tests.** `large_tail_is_archived_across_handoffs` and `full_tail_refuses_messages_and_then_all_writes_until_it_is_archived` fail without the fix.

## Open: events from other cells

200 messages in two conversations of another cell added 691 bytes of event positions to a member's full tail. `events_from_another_cell_do_not_grow_a_full_tail` is expected to fail.

**Failed attempt.** The receiver of the outbox refused notices with recipients while the tail was full. That test then passed. But in the service's test cluster, 30 s after a deletion,
the member's conversation list still had the deleted text, and lacked a newer message. That wrong answer is worse than the growth, so the change was dropped.

The order of any number of events does not fit in bounded memory. So a bound needs one of: holding back notices, as above; discarding events that a cursor must resume from;
archiving on one holder, which one bad disk then loses; or refusing all sends to every conversation that has a member in that partition. The last three were not built.
