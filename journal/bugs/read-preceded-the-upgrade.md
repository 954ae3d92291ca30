# The first reads after an upgrade had the old `unread_count` (operator12-2)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** Lists that waited for a cell's first lease after an upgrade from 0.3.0 had that version's count, twice the true one.

**Cause.** The command that raises the rules marks the rows for their recount. A new holder proposed it in the background, and served reads meanwhile.

**Fix.** A list, or a read of one conversation, commits that command first if the cell still has older rules.

**Cost.** One commit for each such read.

**Test.** `read_that_precedes_the_upgrade_of_the_rules_has_the_exact_count` failed without the fix.
