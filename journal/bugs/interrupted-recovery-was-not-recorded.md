# An interrupted `zimra recover` was not recorded

**Found by** a model tester of the core, on real processes (core7-8).

**Symptom.** The command got Ctrl-C, and the recovery completed anyway. A later recovery on another host gave a second message the number 1,000,000,001.

**Cause.** The command wrote its record only after it had seen the group available.

**Fix.** It first records the attempt and its satellite. A later recovery on another satellite counts that attempt. One on the same satellite does not, because that satellite knows the outcome, and
repeating a failing command must not use up the 250 recoveries.

**Cost.** An attempt that had no effect can make the next recovery skip one more range.

**Test.** `second_recovery_counts_a_first_one_whose_command_was_killed` failed without the fix.
