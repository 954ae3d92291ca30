# A stranger's groups evicted an account's own conversations

K10. Found by a model by reading.

**Symptom.** After a stranger had added an account to 50,000 groups, its own conversations had left its list.

**Cause.** A full inbox evicted the least recently changed row, whoever had added it.

**Fix.** A row that another account added is unused until its owner sends to it or marks it read, and unused rows are evicted first. Rows from before the upgrade count as used.
An evicted row [keeps its numbers](evicted-row-repeated-its-events.md).

**Cost.** One table entry for each unused row. A stranger can still evict a conversation that the account has never read, and one used row of an inbox that has 50,000 of those.

**Tests.** `stranger_evicts_no_conversation_that_the_account_has_written_to` and `evicted_conversation_returns_with_only_its_messages_unread` fail without the fix.
