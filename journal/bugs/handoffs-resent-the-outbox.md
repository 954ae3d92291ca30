# Each handoff resent the outbox's delivered notices

clients5-1. Found by a model tester of the outbox, on real processes.

**Symptom.** With 128 groups of 1,000 cells, a deletion's events fell to under 10 a second while the cell sent 180,000 notices a second. New messages waited for 98 s.

**Cause.** Accounts take turns, but only a prefix of the queue was settled. It advanced at one account's share, and the next holder sent all the rest again.

| Change, each added to the last | Longest delay of a message: deletion; 20 bursts of role changes |
|---|---|
| `RemoveEntries` settles each account's own prefix, once a second while the queue's is stuck. An entry that was late on an earlier holder counts as overdue. | 35.5 s; 24.3 s, and both drain |
| An account's deletions take their own turns | 2.3 s; not run |
| While the cell has seconds of work, an account with a waiting topic is refused | Not run; 24.4 s, because a burst's requests all pass before the first commits |
| Such an account gets one reservation at a time | 2.5 s; 1.5 s |

Entries are removed by account, not one by one, because a later entry may have merged with an earlier one, or may rely on its own-message notice.

**Cost.** One scan of the queue each second while it is behind. The script's bursts now get retry signals for 1,490 of 4,000 changes. Bursts that arrive together in an idle cell are still all accepted.

**Tests.** `bursts_of_many_accounts_drain_across_handoffs` and `message_overtakes_the_deletions_of_its_group`.
