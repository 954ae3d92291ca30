# A title went backward, and a former member read a later one

history-1, found by a model tester of request histories; L5, found by reading.

**Symptom.** A list showed a new title and then the old one. A former member's list showed a title that was set after they left.

**Cause.** A fetched page has the current title beside an older record. The reader's cell committed only that record, and stored the title under its number for the whole cell.

**Fix.** A page names the changes that the reader's cell may lack ([unread-changes.md](unread-changes.md)), and a list commits its row up to the last one.
A group's preview is stored only if its record is still the last.

**Cost.** One commit more when a list overtakes the notice of a change.

**Tests.** `title_does_not_go_backward_when_a_rename_follows_a_message` and `former_member_reads_no_title_that_the_list_of_a_member_fetched` fail without the fix.
