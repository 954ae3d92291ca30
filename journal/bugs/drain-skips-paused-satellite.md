# Commands took a paused satellite for a stopped one

**Found by** a model tester of the operator's tools, on real processes (operator3-4); `replace` and `mark-restored` by a model reading the code.

**Symptom.** `drain` and `drain --undo` succeeded without one satellite. `replace` and `mark-restored` succeeded while paused satellites existed.

**Cause.** Any failed request counted as a stopped satellite.

**Fix.** A satellite counts as running if its port accepts a connection, which the kernel does for a paused process too. A machine that cannot be
reached at all still counts as stopped, because a lost one looks the same.

**Cost.** A host with a hung satellite cannot be drained until that process is ended.

**Test.** `successful_undo_ends_the_drain_of_a_paused_satellite` and `paused_satellite_prevents_a_drain_a_replacement_and_a_restore`. Both failed without the fix.
