# A cell that took longer than a tenure to copy never handed off

Found by a model tester of limits, as a lead: with 4 million inbox rows, one lease lasted seven tenures while its learners kept changing. Reproduced on simulated engines.

**Cause.** A group sends one checkpoint at a time, the oldest first, and a placement names a satellite for three tenures. Once a copy is late, each learner gets the link only for its last tenure, and is then retired.
A learner outlived its placement only to replace a lost voter.

| Option | Result |
|---|---|
| Stage several tenures ahead | Not built. It needs the copy's duration, which depends on the link and the load, and the cell would still leave its owner after one tenure. |
| Never retire a learner during its checkpoint | Not built. Every change of a suspicion would finish a needless copy before the needed one. |
| Keep one, once the lease has wasted a checkpoint | Chosen (`replica/interim_voter.rs`). It replaces the oldest voter that the placement does not name, and takes the lease. |

**Cost.** Such a cell trails its schedule by about one copy, so its requests are forwarded over a few links, and its next holder starts with a cold cache. The tester's cell was not built again.

**Test.** `group_hands_off_and_replaces_its_voters_although_a_checkpoint_takes_several_placements`.
