# A rename to a withheld title was dropped

api3-2. Found by a model tester of the API.

**Symptom.** An admin that had blocked a title's sender saw an empty title. Setting the same text got 200 and changed nothing, which also confirmed a guess.

**Cause.** Only the texts were compared, although blocks decide by a title's sender who sees it.

**Fix.** A rename is without effect only if text and sender are the same. A test of the block was rejected: the group's cell does not know the blocks between two other cells' accounts.

**Cost.** Another admin's rename to the same text adds a record.

**Test.** `admin_can_set_the_title_that_a_block_withholds_from_it`.
