# `removed_post_ids` omitted an author's posts after a forced recovery

Found by a model developer, by reading, while fixing [the disagreement of cells](cells-disagree-after-a-recovery.md).

**Symptom.** An author's first post after `zimra recover` hides their earlier ones in feeds. An app that followed `since` kept them, even deleted ones.

**Cause.** An entry's number is counted back from the author's newest, which had jumped.

**Fix.** The delivery records the hidden posts in the feed's history, as a second follow does.

**Test.** `refresh_reports_the_deletion_of_a_post_that_survived_a_recovery` was expected to fail before.
