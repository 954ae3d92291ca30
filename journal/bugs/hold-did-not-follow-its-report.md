# A file's hold did not follow its report (files-12, files-6, admin-5)

**Found by** model testers of files and of the operator's commands. A deletion during a report erased its file. A report during a resolution kept the resolved one's file for 90 days. A recovery of the owner's cell lost a hold.

**Cause.** A hold was one call after the report's commit, and its end one call before the resolution's. Nothing ordered or repeated them, and the hold expired on another clock than its report.

**Fix.** The commands that open and end a report publish its state, with the cell's recovery count as a version. Only that notice ends a hold. After a recovery, and at the finalization, both cells send or ask for the state again.
Before the commit, the handler reserves the files and reads the evidence again: a record that is still live had its files when they were reserved. The reservation ends with the request, or after a quarter of `deleted_text_retention_s`.

**Cost.** A report with files takes four round trips to other cells instead of two. The owner's cell keeps a report's last state for 90 days.

**Test.** `report_that_races_a_deletion_is_refused_or_keeps_its_file`, `resolution_that_races_another_report_leaves_no_hold`, `hold_follows_its_report_after_a_recovery_of_either_cell`.
