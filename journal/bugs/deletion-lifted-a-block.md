# Deleting an account revealed its withheld messages

**Found by** a model tester of the core (`core-5`).

**Symptom.** A blocked account read its blocker's group messages between the blocker's deletion and their erasure, and its titles for good.

**Cause.** A deletion closes direct conversations by a permanent block, which withholds nothing. That replaced the account's own block.

**Fix.** The own block is kept behind the permanent one, and late notices still update it by version. A deleted account's notice says whether its own block had ended.

**Cost.** An entry for each block or ended block of a deleted account. Blocks that 0.6.0 has already replaced are not restored.

**Test.** `deleted_blocker_reveals_no_withheld_title` failed before. It also covers a notice that leaves only after the deletion.
