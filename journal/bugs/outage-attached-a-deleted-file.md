# A deleted file could be attached while the archive was slow or down

It was the recorded cost of [an earlier fix](file-references-raced-their-messages.md). A model reviewer listed it as a weakened promise.

**Symptom.** If no archive holder answered within 500 ms, a message or post with a deleted file was stored, and showed a file that gives 404.

**Cause.** The check gave up like the lookup of the file's first reference. But that lookup needs two holders and has a safe default, whereas the check needs one and has none.

**Fix.** The check waits for a holder, and otherwise fails the write with a retry signal.

**Rejected.** A watermark of deleted files for each account would let most live files be attached without any holder, for more state in every cell. Nobody can read those files meanwhile.

**Cost.** While all three holders are down, a write that attaches an archived file gets a retry signal. 0.6.0 stored it.

**Test.** `archived_file_is_attached_with_one_archive_holder_and_a_deleted_one_never`. Its predecessor asserted that a write succeeds unchecked without any holder.
