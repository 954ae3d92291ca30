# A slow command was proposed twice

**Found by** a model reviewer.

**Symptom.** A cell whose commits took over 1.5 s appended the same commands again, which prolonged its backlog. No command was applied twice.

**Cause.** The holder abandoned a proposal after `proposal_timeout`, although it was in the log. The proposer took that for the end of the lease, found the same holder, and ran again.

**Fix.** A holder abandons no proposal. The timeout remains for a former holder, which waits for its successor. Requests have their own deadlines, and `max_uncommitted_bytes` bounds the rest.

**Test.** `uncommitted_bytes_are_bounded_and_a_holder_abandons_no_proposal` replaces a test that expected four abandoned proposals. With syncs of 1.3 s on all three voters, 20 posts and their
notices took 95 proposals before this fix and [the previous one](slow-notice-failed.md), and 42 with them, as without the fault.
