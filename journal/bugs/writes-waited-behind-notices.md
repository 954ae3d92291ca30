# A slow cell's writes waited behind its notices

T8. **Found by** a model tester of the HTTP API, as a remainder of [a burst of group changes](burst-of-group-changes-delays-events.md).

**Symptom.** In a cell that commits 150 KB a second, a send took over 2 s after eight large groups had 62 changes each.

**Cause.** A cell accepted 512 KiB of uncommitted notices at any commit rate, and its log has one order.

**Fix.** The window is what the cell has committed in about the last half second, from 192 to 512 KiB. A burst after a quiet time starts with the least, and a cell that keeps up reaches the most within three commits.
The least is one full batch beside some small ones, because a busy cell always has a few uncommitted.

**Cost.** While commits take over half a second, a cell takes as little as 192 KiB in each instead of 512 KiB, and more notices go through the backlog. Below about 100 KB a second, the least window still takes over 2 s.

**Test.** `write_of_a_saturated_member_cell_does_not_wait_for_its_notices`, which was expected to fail.
