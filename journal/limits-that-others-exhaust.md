# Limits that others can exhaust, and state without a limit

**Open.** Found by model reviewers by reading, and confirmed by these tests. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| K26 | Ten guesses lock out the owner behind the same reverse proxy. | The proxy's address is the source of both. | `guesser_behind_the_same_proxy_does_not_lock_the_owner_out` |
| K30 | Each handoff grants a new burst of writes. | The buckets are in the holder's memory. | `write_limit_spans_a_handoff` |
| K29 | A sign-up that loses its handle leaves a password hash for good. | The account commits before the claim, and nothing collects it. | `sign_up_that_loses_its_handle_leaves_no_password_hash` |
| K24 | A cell keeps 115 bytes for each group without members. | Headers are never removed or archived. | `groups_without_members_leave_their_cell` |

Ended blocks (K24) and the rest of K30 have no test: unlimited revocations, response times that suggest a home, and the map's fixed token.
