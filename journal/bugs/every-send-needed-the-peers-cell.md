# Every send of an old conversation needed the peer's cell

calls13-2, found by a model tester on real processes. A regression of [the check for a deleted peer](deletion-preceded-its-peers-cells.md).

**Symptom.** After a recovery of the peer's cell, or an eviction from another account's full list, each send took a round trip to that cell, and got 503 while it was unreachable.

**Cause.** Both dropped the peer's names from the sender's cell, and only a read fetched them again.

**Fix.** An eviction keeps the names. A send that finds none fetches them in the background.

**Tests.** `eviction_keeps_the_names_for_other_accounts_of_the_cell` and `only_the_first_send_after_a_recovery_needs_the_cell_of_the_peer` failed before.

**Cost.** An evicted row keeps its peer's names. After a recovery, the first send still needs the peer's cell, unless a list has fetched them.
