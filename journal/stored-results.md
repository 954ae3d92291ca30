# The results of writes are stored for good

K8 and K9. Found by the audit, on real processes.

**Symptom.** A late copy of a refused send was stored after 500 s. A late copy of an unblock undid a later block after 16,384 writes, and one of an
addition undid a removal after 1,024 changes of the group.

**Cause.** Only messages, posts and new groups kept their keys. Every other result was in a bounded table, where a forgotten key looks new.

**Fix.** One mechanism for refusals and successes: `RecordedWrite` appends the result to a stream, which is archived and searched like a
conversation. The record's key is the time of the write's key and a hash of its key, target and content. So the existing watermarks prove a new
UUIDv7 to be new without the archive. The bounded tables stay, to detect a key with other content.

| Option | Why not |
|---|---|
| Keep every key in the cell | One account at its permitted rate adds 50 MB a day to every handoff. |
| Refuse keys older than the last forgotten one | One device with a fast clock locks out the others, and text keys have no age. |
| Put a change's key in its record of the conversation | An addition of a present member has no record, and its late copy still undoes a removal. |
| One stream for each account | Every account has sign-ins, so every send with a text key would search the archive. There are three: changes, refusals and suspensions. |

A send is logged as before. The state machine looks for its refusal only if the conversation's owner has a stream of refusals.

With every refusal stored, a call no longer waits for its other attempts before it reports one, except `unauthenticated` and `suspended`. So the
simulator's excuse for `outcome_unknown` from a healthy satellite is gone, with the one for duplicated account writes. Seeds 0-1,499 passed without
both, except seed 786, where a directory shard elected no holder.

**Tests.** `late_copy_of_an_unblock_undoes_no_block_after_many_writes` and `late_copy_of_an_addition_undoes_no_removal_after_many_changes` failed
before. `archived_refusal_outlasts_later_ones_and_stops_no_other_send` covers the archive. Two older tests ended by asserting that the copy does take
effect after the expiry, and now assert that it does not.

**Cost.** About 35 bytes of archive and an index entry for each follow, block, profile change, group change, sign-in and refusal, and one stream header in
the cell for each account that has any. One more table lookup for each send. Such a write with a key other than a fresh UUIDv7 takes a second commit and a
round trip to two archive holders once its sender has an archived result, and gets 503 without them. No throughput was measured.

**A regression.** In seed 2702 of 3,000, which a model developer ran, opening an existing far direct conversation with a text key took over 1.8 s. Searches for
refusals took 280 ms in that run, and came before the read of the conversation. The two now overlap
(`search_for_a_refusal_does_not_delay_the_read_of_an_open_direct_conversation`). A far send with a text key can still make two searches in series.
