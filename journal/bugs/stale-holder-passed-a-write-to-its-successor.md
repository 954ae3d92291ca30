# A replaced holder stored the write of a revoked token in its own cell

The rest of [stale-holder-passed-a-write-on.md](stale-holder-passed-a-write-on.md). A model suspected the first case by reading. The model that fixed it found the second, and reproduced both in the simulator.

**Symptom.** A holder is frozen with its clock, and its successor revokes a session. The old holder resumes and accepts that token. The request gets an error, but takes effect:

1. The token left a group of its own cell. By the code, other group changes and deletions of messages there took the same path.
2. The token followed an account whose cell answered 700-1,600 ms later.

**Cause.** The earlier fix assumed that a write to the holder's own cell cannot commit under a later lease. It can in two ways:

1. A call to the own cell ran locally, so it skipped the confirmation. When it ended in `NotHolder`, it was sent on to the successor.
2. The scheduled owner gets its lease back soon after it resumes. A request that was still waiting then proposed its command under the new lease.

**Fix.** `call_holder` also confirms the ticket before it sends on a call that began locally. `propose_command` refuses a command of a call whose ticket has failed. Both restart the request on the current holder,
which checks the token again. Such a request was already restarted, but only after its write.

**Tests.** `resumed_holder_passes_no_write_of_a_revoked_token_to_its_successor` and `resumed_holder_commits_no_write_of_a_revoked_token_under_its_next_lease` fail without the fix. No real virtual machine was suspended.

**Cost.** A write that a handoff interrupts waits for the confirmation that accompanies the transfer.
