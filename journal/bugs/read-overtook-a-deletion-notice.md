# A stream delivered a text whose tombstone a read had shown

W5, the remainder of [an earlier fix](stream-delivered-a-deleted-text.md). Found by a model that compared the documents with the promises.

**Symptom.** While a stream's fetch waited for another cell, its account read the tombstone of a message below its read position. The deletion's notice was late, and the stream delivered the text.

**Cause.** Such a read commits only the conversation's deletion count, which does not say what was deleted.

| Option | Verdict, by reasoning |
|---|---|
| Fetch again whenever the count has risen | [It starves the stream](deletions-starve-a-stream.md). |
| The same, unless notices explain the rise | A deletion outside the reader's membership has no notice. |
| Commit every tombstone that a read shows | A command for each old page |
| The holder tells its fetches which tombstones it shows | Chosen. It replaces the test of the unread set. |

**Fix.** `build_message` and the deletion's reply report to each `TombstoneWatch` of the account. A former holder forwards the numbers with its `MergePage`.

**Cost.** A page with a record that is no message commits once more if a handoff interrupts it.

**Test.** `stream_delivers_no_text_whose_tombstone_a_read_has_revealed_before_its_notice` fails without the fix.
