# An edit revealed its message to a later member

daily-4. Found by a model tester of daily use.

**Symptom.** A sender corrected a typo after someone had joined the group. The newcomer's pages and events had the whole text.

**Cause.** An edit was readable like any record of the reader's membership, whatever its target.

**Fix.** An edit whose target is outside the reader's view is `withheld` and empty, in pages, exports and events.

A stream takes most records from copies in its own cell, which has no views.

| Option for those | Verdict, by reasoning |
|---|---|
| Fetch every edit of a group | A round trip for each member and edit |
| Store each row's absences | New state, which rows from 0.6.0 lack |
| Send no copy of such an edit | Lists and the sender store copies too |
| Use a copy if the reader's change log has the target, and else fetch | Chosen. The log has exactly the readable records. |

**Cost.** The event of an edit takes a fetch if 16 to 64 other changes of its reader have followed the message.

**Tests.** `edit_is_withheld_from_a_member_that_cannot_read_its_message` fails without the fix. The simulator's final reads require it too. The history checker accepts a withheld edit
without a block only if its reader's membership has changed, and the reader has never received the target.
