# State without a limit

**Open.** Found by model reviewers by reading. The tests assert the promise and are expected to fail. No fix was built.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K24 | A cell keeps 115 bytes for each group without members. | Headers are never removed or archived. | `groups_without_members_leave_their_cell` |
| K24 | A cell keeps 16 bytes for each ended block between its accounts. | The same | `ended_blocks_leave_their_cell` |

A former member still reads a group's history, and its creator's key must find it at any age. So its header cannot be deleted. It would have to move to the
archive and back, as a reply list's does, with a new wait in every read of a conversation. An ended block keeps the version that rejects a late notice, and tells a
forced recovery which blocks to reconcile. So it would have to be archived too. There was no time to build either.

The rest of K30 has no test. Revocations have no rate limit on purpose: only a live session's commits anything, and sign-ins bound those. Response times
suggest a home, unless every reply is delayed to the longest route's time. The map's token is fixed. For K26, see [guesser-behind-a-proxy.md](guesser-behind-a-proxy.md).
