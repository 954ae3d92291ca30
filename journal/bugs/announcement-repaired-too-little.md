# A recovery left suspensions, admins and positions wrong (admin-2, admin-3, admin-7)

**Found by** a model tester of the operator's tools, on real processes.

**Cause.** Whatever one cell stores from another's notices must be sent again or dropped when either is recovered. The announcement did that only for what existed when it was written.

| Symptom | Fix |
|---|---|
| A recovered cell had lost a reinstatement, promoted a new member, and let it remove the real admin. A lost suspension likewise stayed in other cells. | A recovered cell ends all suspensions that it has heard of, and the others end those that it reported earlier. The lasting ones are reported again, as before. |
| A lost account stayed the only admin of other cells' groups, and no command erased its messages | The answers to the announcement name its conversations. The cell reports it as suspended, and keeps that list for `delete-account`. |
| A recovered cell lacked a peer's shared position | The peer's cell stores what it has shared, and sends it again. Its own read position would not do, because that may be private. |
| The conversation list accepted a cursor from before the recovery, so a device kept a lost last message | It refuses a cursor that is behind the skipped positions. |

**Rejected.** Asking for each suspension needs a new notice, and keeps the wrong state until the answer.

**Cost.** Until the announcement is answered, a suspended account of another cell counts as active, so it can get an admin role, beside which an active member is then promoted.
A shared position for another cell takes one more table write, and about 15 bytes for each such conversation. Positions from before `upgrade finalize` are not sent again.

**Tests.** `recovery_of_either_cell_leaves_no_active_admin_counted_as_suspended`, `lost_admin_gets_a_successor_and_an_operator_erases_its_messages`,
`recovered_cell_gets_back_the_shared_positions_and_no_private_one` and `list_cursor_expires_in_a_recovery_of_its_cell` failed without the fixes.
