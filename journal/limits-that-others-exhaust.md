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

## The other entries that stay

These were analysed, and nothing was built. Each holds information that a promise needs at any age, so it can only move to the archive, which changes what a read needs during an outage.

| What stays | The promise that needs it | What a fix takes |
|---|---|---|
| A conversation's header | Its next sequence number, and the proof that a UUIDv7 key is new | Archive the headers of idle conversations, as those of reply lists are. The first send to one then needs two archive holders, which today it does not. |
| An evicted row | The read position, and no repeated event | Archive it under its key. Every new row of an inbox that has ever been full then needs a search, so a notice can no longer be applied in one command. |
| A far member's last suspension notice | A late notice must not suspend a reinstated account | One applied position for each source cell instead. That needs the notices of one cell in order, which the outbox does not give. |
| The omission of a removed reply's notification | An omitted item never returns during an outage | A background search of the author's notifications, which erases the record. A deleted actor's can be erased once a page asks its cell whether it is deleted or only suspended. |
| A row's unread exclusions | An exact `unread_count` after any read position | Keep only the count of the oldest, and recount when a position falls among them. That list then needs the conversation's cell. Which of n unread records are excluded takes up to n bits, and a row stores about that. |
