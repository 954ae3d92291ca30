# A list showed the original text after the takedown of an edit

chat-6. Found by a model tester of conversations.

**Symptom.** After the takedown of the second of two edits, pages had the first, and the conversation list none.

**Cause.** A preview keeps only the latest edit. With its tombstone in that position, the preview still passed for complete.

**Fix.** `find_summary` refuses a live message with an erased edit, so the list fetches the row. That also covers the previews that 0.6.0 has stored.

The first version changed a command: a block reads the same summary, so replicas of two releases would have logged different changes. A model that read the diff for the release gate found that before
a release. Commands now call `find_stored_summary`, which is 0.6.0's function, and `block_of_a_third_account_changes_no_row_whose_edit_is_erased` shows the difference.

**Cost.** Each list fetches that row until its next message or edit.

**Test.** `list_shows_the_previous_edit_after_the_takedown_of_the_latest` fails without the fix.
