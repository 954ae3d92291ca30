# A member who was added again saw a replaced text

chat-14. Found by a model tester of conversations.

**Symptom.** A message was edited, and lost a reaction, while a member was out of the group. After its return, that member saw the old text and reaction for good.

**Cause.** A page searched only its reader's own records for annotations.

**Fix.** It also searches each absence after one of its ranges, up to the end of the reader's view. Only the current annotations of the page's messages leave the cell, and their records stay out of the page.
A former member's view ends at its last departure, so it learns nothing later, and loses nothing.

**Cost.** Up to 2,000 records are searched, not 1,000. A page that would need more ends early, with `has_more`. A satellite of 0.6.0 expects annotations only after the page, so the search starts with the finalization.

**Tests.** `member_that_is_added_again_sees_the_annotations_from_its_absence` and `pages_across_long_absences_are_shorter_and_omit_no_record` fail without the fix.
