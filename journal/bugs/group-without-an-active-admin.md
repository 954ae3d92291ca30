# A suspended member was a group's only admin, and titles bypassed a block

app-1 and app-2. Found by a model tester of the HTTP API.

## Admins

**Symptom.** The last admin left, the role went to a suspended member, and nobody could change the group.

**Cause.** A group's cell knew nothing of suspensions in other cells. So the same state also followed from the suspension of the only admin,
and from an admin's own demotion beside a suspended one.

| Option | Verdict, by reasoning |
|---|---|
| Ask the candidates' cells at the departure | It misses a later or concurrent suspension, and leaving would need other cells to be reachable. |
| Promote a member when its request would be refused | Apps show an admin's controls only to admins, so nobody would ask. |
| Use the stored names of peers, which are empty for a hidden account | They are withdrawn, and dropped after a recovery, by rules that concern direct conversations. |
| Report suspensions through the outbox, and promote in the notice's command | A spammer can be the admin of thousands of groups of 1,024 members: millions of inbox updates in one command. |
| The same, with a replicated queue that the holder works off at the rate of erasures | Chosen. |

An account's cell reports to the cells of all its groups, to that of a group that it joins while suspended, at the upgrade, and after a forced recovery of either cell.

**Cost.** A group's cell keeps about 15 bytes for each member of another cell that was ever suspended, and scans its groups when that changes.
A reinstated admin finds a second admin. Taking that role back would undo what the group had done meanwhile, so it stays.

A suspension that a forced recovery loses [now ends in other cells too](announcement-repaired-too-little.md).

## Titles

**Symptom.** In a group of two, a blocked admin's message got 403, but the same text arrived as a title.

**Fix.** A new title has the rule of a message, [including the question to the sender's cell](block-in-a-shared-group.md). A new group and an addition already checked blocks.
Changes of roles and removals carry no text, and a blocker needs them, so they stay permitted.

**Tests.** All eight of `messaging/tests/group_admins.rs` failed before. The simulator's list of expected refusals gained `blocked` for a title.
