# An unacknowledged message counted as unread for its sender

W1. Found by the simulator: `zimra-sim --seed 71861` at commit 930cada8. Later commits pass that seed only because their timing differs.

**Trace,** with each notice printed at that commit. A far message with `read_sequence` was stored as record 3, and the cluster stopped before the reply. The first notice failed. The record was archived,
and the lease moved before the failure was settled. The next holder's notice failed too, and only `Records` entered the backlog. Its retry had 4 records, and named no own message.

**Cause.** The topic `OwnMessage`, which keeps a message's sender in the backlog, took that sender from the tail. The next holder found none there. The settlement then removed the record from the index of unsettled ones.

**Fix.** The topic takes the sender from that index if the tail lacks it. The search for other such losses led to [naming every own message](send-required-a-recount.md).

**Cost.** None. A count that is already wrong stays so until its row is read.

**Test.** `unacknowledged_message_is_not_unread_if_the_next_holder_finds_it_archived` fails without the fix.
