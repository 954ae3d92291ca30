# An erasure has no time limit, and unreachable member cells can stop it

**Open.** K28, found by a model by reading; clients7-7, found by a model tester of clients. There was no time to build a fix.

**Symptom.** While the cells of 1,000 members were down, a deleted account's last texts stayed readable in the group's healthy cell, and nobody could leave the group.

**Cause.** Each deletion or change adds a backlog entry for each unreachable cell. From 131,072 entries the cell refuses them, which bounds its memory.

**A fix** would store each topic once, with a position for each destination. That changes the stored backlog, its retries and the watermark of deletions.
Admitting these writes without that would remove the bound. No fixed time limit can exist even then, because an account can have any number of messages.

**Test.** `erasure_finishes_despite_unreachable_member_cells` is expected to fail.
