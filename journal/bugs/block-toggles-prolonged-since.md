# A stranger's blocks kept a list by `since` from ending

limit-12. Found by a model tester of limits.

**Symptom.** An account had 25,000 groups, and a stranger toggled a block five times a second. Every page by `since` had `has_more`.

**Cause.** Each block adds a pass over the rows, and each page waited for all passes that were pending at its own start. The test of the fix found a second cause: a pass changed every row that had a withheld message, whoever had sent it.

**Fix.** The cursor names the passes that the first page has found, in a combination of bits that no stream uses. Later pages have `has_more` only for those, and for the passes of the reader's own writes, which it must read back.
A pass changes only the rows that may show or count one of its accounts.

**Rejected.** Skipping the pass for an account that shares no group needs an index of all members. A stranger can also create a group.

**Test.** `pages_by_since_end_while_a_stranger_toggles_a_block_and_deliver_the_readers_own_block`.
