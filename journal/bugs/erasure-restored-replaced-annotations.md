# The erasure of a deleted account restored its replaced text and reactions

core-3. Found by a model tester of the core.

**Symptom.** While an account was erased, a page went from its edited text and no reaction to the first text and a removed reaction, and only then to the tombstone.

**Cause.** The erasure goes from the newest record to the oldest, 200 at a time. A page takes the latest live annotation for the current one.

**Fix.** `list_erasures` puts the records that an annotation replaces before it, oldest first, also if they precede the page. Erasing the whole conversation from its start would
have done that too, but changes the stored cursor, and leaves the newest messages for last.

**Cost.** A page with an annotation of an earlier message reads up to 1,000 more records.

**Test.** `erasure_of_a_deleted_account_restores_no_replaced_text_or_reaction` fails without the fix.
