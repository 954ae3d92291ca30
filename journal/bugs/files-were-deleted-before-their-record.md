# Files were deleted before their record (files-17, W11, admin-6)

**Found by** model testers of files and of the operator's commands, and a review of loosened checks. A message could not be deleted while its sender's cell was unreachable. A failover or backup between the two commits left a post whose file gave 404, which the backup test had come to excuse.
After a recovery of the sender's cell the file was readable again, and no repeat of the takedown removed it.

**Cause.** A tombstone has no names of files, so the handler deleted them first, with one call that nothing repeated.

**Fix.** `DeleteWithFiles` wraps the record's deletion. Files of the same cell go in that command, and others through the outbox. The handler also delivers the notice itself, and skips that only for another caller than the sender, once the cell has been silent for 1.5 s.
The message's cell remembers the names for the files' lifetime and two days, for at most 65,536 deletions. A repeat waits for them again, and a recovery's announcement sends them again.

**Cost.** About 150 bytes for each remembered deletion. After a skipped delivery, the file is readable from the return of its cell until the outbox's next retry; that cell cannot know sooner.

**Test.** `interrupted_deletion_leaves_a_record_and_its_file_or_neither`, `message_is_deleted_while_the_cell_of_its_file_is_unreachable`, `recovered_cell_deletes_the_file_of_a_deleted_message_again`. The backup test requires every listed file again, and so does the history checker while a record is read live.
