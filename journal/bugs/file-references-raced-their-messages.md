# The first fix of shared files still lost some, and needed the archive

**Found by** a model tester of [that fix](admin-deleted-a-shared-file.md), before a release.

| Symptom | Cause | Fix |
|---|---|---|
| An admin's deletion destroyed the file of another message, after a power loss during the first send, or if two sends were concurrent. | A file's first reference was committed beside its message, to save a commit. So a message could exist without one. | Every send waits for its references. |
| With two archive holders down, a send of an older file got 503, which 0.6.0 accepts. | The test for a deleted file, and the lookup of its first reference, read the archive. | Each gives up after 500 ms. The file is then attached unchecked, with a reference that can only keep it longer. |
| For 20 s after `upgrade finalize`, a deletion still destroyed a shared file. | A cell raised its rules at its next lease or tick. | A worker raises them when it learns of the release. |

**Cost.** One more local commit in the first send of a file. While no archive holder answered, a deleted file could be attached, until the check [stopped giving up](outage-attached-a-deleted-file.md).

**Not run.** A forced recovery of the sender's cell can lose a reference whose message another cell keeps.

**Tests.** `no_message_is_stored_before_the_reference_of_its_file`, `archived_file_is_attached_while_its_archive_is_unreachable` and `admin_leaves_a_shared_file_from_the_finalization_on` failed before.
