# A list showed the original text after the takedown of an edit

chat-6. Found by a model tester of conversations.

**Symptom.** After the takedown of the second of two edits, pages had the first, and the conversation list none.

**Cause.** A preview keeps only the latest edit. With its tombstone in that position, the preview still passed for complete.

**Fix.** `find_summary` refuses a live message with an erased edit, so the list fetches the row. That changes no command, and also covers the previews that 0.6.0 has stored.

**Cost.** Each list fetches that row until its next message or edit.

**Test.** `list_shows_the_previous_edit_after_the_takedown_of_the_latest` fails without the fix.
