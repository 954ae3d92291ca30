# One fault blocked the creation of a cell (core-2, core-4, core3-2)

**Found by** model testers of the core, on real processes.

**A host down (core-2).** A first sign-up took 0.7 s for every satellite of the dead host, because the placement tried each for the third
voter. A host with three unreachable satellites and none that answers is now skipped, except for its scheduled voter, whose answer ends
the suspicion. The cost: three separate crashes on one of three hosts can put two voters on another, until the schedule names a live satellite there.

**A hung disk or paused creator (core-4, core3-2).** An attempt's first membership cannot commit or fail over without its creator, and a
satellite with a replica of that attempt started no other. It now does, up to three, and the directory picks one. A sign-up that enters
through the satellite with the hung disk still did not succeed in the simulator. That was the simulator's mistake: it delayed every job by the disk's
sync time, including the password hash, which has its own threads. Without that, `cell_is_created_through_the_satellite_whose_disk_hangs` passes.

**Tests.** The `cell_is_created_*` tests in `zimra-sim/src/tests/creation.rs`. With a paused creator the simulator showed only 3.1 s before the
fix and 1.7 s after it, not the tester's 50-65 s.
