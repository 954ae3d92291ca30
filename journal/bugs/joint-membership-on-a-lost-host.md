# A cell in mid-handoff did not recover from the loss of one host's disk

core5-7. Found by a model tester of the core, on real processes.

**Symptom.** All hosts lost power, and one its data directory. About one of 300 cells stayed unavailable until `zimra recover`.

**Cause.** A voter is replaced by one on the same host, so a joint membership has two satellites there. A recovery permitted one bad disk among both sets together.

**Fix.** It permits one in each set. Every commit needs a majority of at least one set, so a good disk still has each committed entry.

**Cost.** None.

**Test.** `host_loses_its_disk_at_each_step_of_a_handoff_within_that_host` fails without the fix.
