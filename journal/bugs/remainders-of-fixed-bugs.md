# What remains of fixed bugs

**Found by** a model reviewer, who compared the journal with the list of known bugs and the promises.

## Open

Each test asserts the promise, and is expected to fail. No fix was built for any of them; the last column is by reasoning.

| Bug | What remains | Test | What a fix needs |
|---|---|---|---|
| [stress-4](unbounded-tail.md) | Events from other cells grow a full tail. | `events_from_another_cell_do_not_grow_a_full_tail` | Refusing notices, which also holds back the blocks and deletions in the same outbox |
| [K17](mixed-form-password.md) | A mixed-form password matches only as typed until one sign-in. | `mixed_form_password_matches_in_every_form_before_a_sign_in` | No fix exists: the hash does not reveal the form. |

## Unchanged, and as promised

| Bug | Behaviour | The promise |
|---|---|---|
| K11 | A second follow delivers 20 posts again. | The API says so. They replace the author's earlier entries, which `removed_post_ids` [now names](replaced-entries-were-not-reported.md). |
| K12 | `removed_post_ids` misses a post that has left the ring. | It covers the newest 200 entries. More would need a record of every post that each feed ever had. |
| [web-5](web-queued-send-hid-unread-messages.md) | After a queued send, other devices show 0 unread. | A send raises the read position on all devices. |

## Not settled

| Bug | State |
|---|---|
| K18, 53 stale-lease writes | Three examples [fit the measured clock drift](../fault-runs.md). The history is gone, and the run needs several machines, so it was not repeated. |
| K18, backward feed reads | A late post explains the examples, but [the checker could hide a real one](checker-missed-backward-pages.md). The histories are gone. |
| K18, a post missing after 113 s | The checker had [a mistake that suffices](late-and-lost.md). Nothing shows that it was that run's cause. |
| K42, a 503 in Schemathesis | [Reproduced only by stalling the satellites](flaky-second-drain.md), and not in three runs at load averages above 100. |
| L7, the upgrade's entries | The upgrade from 0.3.0 still publishes one entry for each account. A backlog [now drains in bounded steps](backlog-never-drained.md), so by reading it starts no loop. No test upgrades a large cell. |
