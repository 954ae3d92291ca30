# A stranger's groups evicted an account's own conversations

K10. Found by a model by reading.

**Symptom.** After a stranger had added an account to 50,000 groups, its own conversations had left its list.

**Cause.** A full inbox evicted the least recently changed row, whoever had added it.

**Fix.** A row that another account added is unused until its owner sends to it or marks it read, and unused rows are evicted first. Rows from before the upgrade count as used.
An evicted row [keeps its numbers](evicted-row-repeated-its-events.md).

**Cost.** One table entry for each unused row. A stranger can still evict a conversation that the account has never read, and one used row of an inbox that has 50,000 of those.

**Tests.** `stranger_evicts_no_conversation_that_the_account_has_written_to` and `evicted_conversation_returns_with_only_its_messages_unread` fail without the fix.

## Unread conversations (W6)

**Fix.** Under the rules of 0.7.0, a full inbox first evicts an unused group of the creator with the most rows. Rows are in key order, so every 512th is a sample, and a creator with two samples has over 512.
That needs no stored count, and an eviction reads 98 rows.

**Cost.** Among that creator's unused groups the victim is arbitrary, because a group's number is a hash.

**Test.** `stranger_evicts_no_other_conversation_even_if_the_account_has_never_read_it` replaces the first test above. The tests that need an evicted row now fill the list with the owner's own groups, and assert the eviction.

**Open.** About 50 accounts with 1,000 groups each pass the sampling, and a lower threshold only raises that number. No bounded list can do better: 50,000 strangers with one conversation each look the same as the
one that the owner wants. `conversations_from: following` refuses all of them. A list of 50,000 used rows loses one to any new conversation, as its limit says.
