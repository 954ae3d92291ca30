# A clock step hid every later stall of the archive

**Found by** a model tester of the core, on real processes (core5-3).

**Symptom.** After a clock had been an hour ahead for 4 s, two cut-off archive holders left the status healthy. With or without that step, `drain` called the host of the
last reachable holder safe to stop.

**Cause.** A batch's age came from its version, which never falls. `drain` tested only the gauge of missed batches.

**Fix.** A batch from the future counts as stalled once its first attempt has failed, or another holder of the cell has inherited it. A stalled batch blocks a drain.

**Cost.** Until that time has passed, a handoff during a batch makes the status unhealthy for a moment.

**Tests.** `stall_is_reported_after_a_clock_was_ahead` and `stalled_batch_makes_every_archive_holder_needed`. Both failed without the fix.
