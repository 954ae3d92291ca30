# Replies and group changes from other cells grew a full tail

**Found by** the model that [bounded the tail](unbounded-tail.md), as a remainder of that fix.

**Symptom.** While the archive was down and a partition had 256 MiB, each reply from another cell added 33 bytes. Group changes and stored refusals of members in other cells added records too.

**Cause.** The limit was checked only for the partition of the request's own account.

**Fix.** A write whose result is stored under another account checks that partition too. A reply already reads its parent first. That read now also reports whether the
parent's partition is full, so the reply is refused before it is stored. A repeat of a stored reply still succeeds.

**Rejected.** Refusing the link of a stored reply, which would hold back the feed notices behind it in the outbox.

**Cost.** Those writes get 503 while that partition is full, including the repeat of a group change or deletion. No further round trip.

**Tests.** `replies_from_another_cell_do_not_grow_a_full_tail` and `writes_of_a_member_in_another_cell_do_not_grow_a_full_tail` failed without the fix.
