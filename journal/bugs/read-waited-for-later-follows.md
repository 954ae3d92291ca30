# A read waited for follows that began after it

Found by simulator seed 37555 of 62e495e7.

**Symptom.** The read of a conversation got a retry signal with no fault.

**Cause.** A read that has seen an author's head waits while its account's follow of that author is pending. It waited until no such request was left,
and five overlapping ones kept it waiting for 1.5 s.

**Fix.** It waits only for the requests that were pending when it began to wait. A later one reads a head that is no older.

**Test.** `read_waits_for_every_earlier_follow_and_no_later_one` fails without the fix, as does the seed.
