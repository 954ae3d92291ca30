# The late notice of an ended block undid a later follow

A lead of a model tester of request histories. A model developer reproduced it in the service's tests, not on real processes.

**Symptom.** An author blocks and unblocks an account whose cell is unreachable. That account follows the author just after the outage, and gets 204. The follow then disappears.

**Cause.** The outbox delivered the block's notice after the follow. A cell that has missed a block ends the follow, and cannot tell which of the two came first.

**Fix.** A follow already reads the author's cell. That reply now includes an undelivered notice, which the follower's cell commits first.

**Test.** `undelivered_block_and_unblock_do_not_end_a_later_follow` failed before.

**Cost.** Each follow scans the unsettled interactive entries of the author's outbox, and takes one more commit if it finds the notice.
