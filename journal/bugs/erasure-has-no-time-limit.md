# Unreachable member cells stopped an erasure, and all departures

K28, found by a model by reading; clients7-7, found by a model tester of clients.

**Symptom.** While the cells of 1,000 members were down, a deleted account's last texts stayed readable in the group's healthy cell, and nobody could leave the group.

**Cause.** Each deletion or change added a backlog entry for each unreachable cell. From 131,072 entries the cell refused them, which bounded its memory. So 131 messages were enough.

**Fix.** A conversation's deferred deletions are stored once, and so are its changes. Each destination has one backlog entry with a range of them, and a retry carries as many as its window allows.
A departure or removal is admitted with any backlog, because the group's members bound them.

**Cost.** Two checkpoint sections and a kind of notice. Other changes keep their bound, because every notice names the changes that its cell lacks.

[Long histories](long-erasure-waited-for-an-unreachable-cell.md) needed a second fix. No fixed time limit can exist, because an account can have any number of messages.

**Tests.** `erasure_finishes_despite_unreachable_member_cells` and `erasure_and_departures_take_little_memory_and_reach_cells_that_return` fail without the fix.
