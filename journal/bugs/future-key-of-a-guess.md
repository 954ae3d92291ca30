# An anonymous sign-in made an account's writes depend on the archive

clients6-1. Found by a model tester of the [stored results](../stored-results.md), on real processes. It was never released.

**Symptom.** After one wrong password with a UUIDv7 of the far future, the owner's sign-ins, blocks and profile changes got 503 while two archive holders were down.

**Cause.** The refusal was stored under the account as its sender, so its key raised the account's watermark for good. The tester also noticed that each repeat of a
wrong password appended a result, although it counts against no limit.

**Fix.** At first such a refusal was not stored, which let its repeat succeed. Sign-ins now have [their own watermark](future-key-shared-a-watermark.md).
A result that equals the last one is not appended.

**Tests.** `wrong_password_with_a_future_key_makes_no_write_of_the_owner_search_the_archive` and `copies_of_a_wrong_password_store_one_result` failed before.

The script's other two cases are the documented cost: a sender's keys other than UUIDv7 need the archive once it has an archived result.
