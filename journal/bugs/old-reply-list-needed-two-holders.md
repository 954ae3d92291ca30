# An old reply list needed two archive holders

**Found by** a model reviewer, who compared the journal with the promises.

**Symptom.** With two holders down, a post was readable, but its evicted reply list got 503.

**Cause.** The list's header was found by the key index. That needs two holders, because a lost index entry looks like an unused key.

**Fix.** After 300 ms, a scan of the author's headers runs beside the lookup, and the first result counts. A scan detects a missing record, so one holder suffices.

**Cost.** During such an outage, the first read of a list takes 300 ms more, and one round trip for each 4,096 headers.

**Test.** `old_reply_list_is_read_from_one_archive_holder` failed without the fix.
