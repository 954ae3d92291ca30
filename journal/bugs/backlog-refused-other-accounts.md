# One account's notices held back other groups

clients3-2 and clients3-4. Found by a model tester of the outbox's new budget, which caused both.

**Symptom.** An account's deletion delayed messages of other groups by 27 s. During an outage, one account's 490 deletions stopped all changes to another's small group.

**Cause.** Deletions did not check the outbox's capacity. From 131,072 entries, a backlog refused every write that concerned one of its destinations.

**Fix.** Both kinds of deletion call `check_capacity`. From 131,072 entries, only a flow with over 1,024 entries for the write's destinations is refused.
All groups of one creator are one flow, so they still wait for each other, and such a refusal reaches the client as `outcome_unknown`.

**Cost.** A backlog can reach 1,048,576 entries. Above 131,072, each check scans the entries of its destinations.

**Tests.** `backlog_of_one_account_stops_no_change_to_the_group_of_another` fails without the fix.
