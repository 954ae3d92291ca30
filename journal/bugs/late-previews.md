# A late notice or a slow list stored a deleted message's preview again (L3)

**Found by** a model reading the code, and reproduced only in tests.

**Symptom.** A member's cell stored the text of a deleted message again, until another preview replaced or evicted it. No list showed it, but it outlasted `deleted_text_retention_s`.

**Cause.** Only the stored tombstone kept an older preview out, and the table may evict that. A repeated notice, or a list whose page was fetched before the deletion, then inserted the text.

**Fix.** Under the rules of 0.5.0, a notice stores only its deletion count if a recipient's row counts a later deletion. Skipping it whole would be wrong: a row can learn
a count before the notice of that deletion arrives, and that notice must still replace the text. A list now uses `StorePreviews`, which already checks the row.

**Cost.** One more lookup of each recipient's row for a notice with a preview.

**Tests.** `late_notice_does_not_restore_a_deleted_text` and `slow_list_does_not_restore_a_deleted_text` fail without the fix.
The cluster tests of `deleted_text` now also search the files for a text that had a preview (K28), and found none.
