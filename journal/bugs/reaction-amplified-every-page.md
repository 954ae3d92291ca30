# One reaction made every page read 1,000 further records

limit-2. Found by a model tester of the documented limits, on real processes.

**Symptom.** 200 reads with `limit=1` each fetched 16 MB. A satellite grew to 3.7 GB, and a third of another account's reads of history got 503.

**Cause.** A page fetched all records within its conversation's reach, and selected the annotations afterwards. So did the searches for a list's last message, for the edits of a message, for the senders
of unread messages, and for a deleted account's records.

**Fix.** All five pass a `RecordFilter` to where the records are: the tail, or an archive holder, with the new call `SearchRecords`. At the holder, accounts [take turns](../costly-work.md).

With that alone, the script's largest satellite had 71 MiB, but 19 of 169 unrelated reads were still shed on a saturated machine. They shared their cell's queue in admission with the 200.
The reads of an account that has queued over 8 in a second are now a second flow of their cell.

**Cost.** The holder still reads those records from its store, about 16 MB for such a page. So an account that loads hundreds at once gets 503 for some. An index by target would end that, but needs a new
kind of archive entry, and a pass over every existing archive. Until `zimra upgrade finalize`, the archive is read as before.

**Tests.** `read_passes_the_queued_reads_of_another_account_in_its_cell`, `searches_for_annotations_and_senders_transfer_no_other_text`, `searches_of_two_accounts_take_turns_at_the_archive` and `slow_reads_of_one_account_keep_few_permits_of_their_class`.
