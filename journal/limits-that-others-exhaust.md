# State without a limit

**Open.** Found by model reviewers by reading. The tests assert the promise and are expected to fail.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K24 | A cell keeps 115 bytes for each group without members. | Headers are never removed or archived. | `groups_without_members_leave_their_cell` |
| K24 | A cell keeps 16 bytes for each ended block between its accounts. | The same | `ended_blocks_leave_their_cell` |

**Failed attempt.** Each audit removed the groups without members, and the ended blocks whose notices were delivered. Both halves gave wrong answers, which two new tests now guard.

| Removed | Size | Result | Test that failed |
|---|---|---|---|
| Ended blocks | Under 4 bytes | A forced recovery restored the follow that the block had ended. | `ended_block_ends_a_follow_that_a_forced_recovery_restores` |
| Groups and their former members | Still 57 bytes | A former member's history got 404. | `group_without_members_keeps_its_history_and_its_key` |

So both are data that the guarantees need at any age, and could only move to the archive. That was not built. Every new group would then need an archive search for its key, and every
recovery a scan. A former member's inbox row would still stay in its cell.

The rest of K30 has no test. Revocations have no rate limit on purpose: only a live session's commits anything, and sign-ins bound those. Response times
suggest a home, unless every reply is delayed to the longest route's time. The map's token is fixed. For K26, see [guesser-behind-a-proxy.md](bugs/guesser-behind-a-proxy.md).
