# Cells among slots that stay vacant

**Question.** Does a cell keep three voters, hand off and stay reachable when a quarter of the slots is vacant for good? `vacant_slots` in `zimra-sim` tries random
vacancies, runs of 3, 8 and 20 owners, and whole planes, in both profiles on 1, 3 and 5 hosts.

**Callers.** They guessed substitutes one at a time, and forgot a silent satellite after 3 s. By that arithmetic no caller gets past about a dozen vacant owners. They now use the
directory's search (directory-healing.md). The options for its start:

| Start | Result |
|---|---|
| All three scheduled voters have timed out | In the `full` profile, a caller did not find the cell in two requests beyond 20 vacant owners. A near caller would also start it during an ordinary failover. |
| Two have | Not tried: a follower that forwards to a failed holder looks silent, so a lost host would make every caller open 16 connections. |
| After 1 s and two failures, or eight failures | Chosen at first. It left a write no time, and notices never started it. |
| Also at the first timeout, if the next owner has sent no frame for 1.5 s | [Chosen](bugs/lost-owners-hid-their-cell.md). The first round asks only the three voters, so a failover opens no further connection. |

The previous owner was at first among the queried satellites. It is alive and knows nothing at the start of a run, which would end every search at its first window.

**Leftover replicas.** A replaced voter that returned asked only the two voters that it knew. If those were gone, it kept its replica, with any deleted text, until the schedule brought the cell back.
It now asks where the group should be. Asking witnesses instead would have been less code, but their tombstones would also delete the last copy of a cell whose current voters are lost.

## Placement

The holder at first found vacant owners by suspicion, one in 0.7 s, and gave up a host after three. That was [too slow, and wrong](bugs/lost-satellites-hid-their-host.md).

| Option | Result |
|---|---|
| Heartbeats to a window of candidates | Not built: a suspected peer gets ten a second for ten minutes. |
| Search after the first silent voter | Not built: a lost host would make every holder open 16 connections. |
| Give up a host after 16 silent candidates | Not built: a vacant plane has 24 satellites of each of three hosts, so all voters would move to the holder's. |
| The callers' queries, after two silent candidates, with a sample of the host that spans all its slots | Chosen. The results are in the worker's health table, so its cells share them. |
